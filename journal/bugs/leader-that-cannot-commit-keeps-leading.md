# A leader whose entries did not arrive kept leading

Found by a tester (a model), with a proxy that stalled connections at their first large packet. Nothing was restored, and the status showed no outage.

**Cause.** [Heartbeats had got their own connection](empty-disk-never-recovers-on-slow-link.md), and only their loss deposed a leader.

**Fix.** A leader steps down once a majority has lacked entries for 3 s with no progress, and lets the others campaign first. A follower reports each 16 KiB of a long message, and the
duration of its syncs extends the limit. A plain timeout on commits would have made a large entry fail for ever on a slow link.

**Cost.** A link between replicas needs about 50 kbit/s.

**Tests.** `TestLeaderWhoseEntriesDoNotArriveGivesWay`, `TestTransferThatMakesProgressDeposesNoLeader`.
