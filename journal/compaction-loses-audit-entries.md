# A kill just after a compaction lost entries of the audit log

Found by `soak`, once it drew frequent compactions: 2 of 4 runs. After a minority lost its disks, every replica's history lacked 18 to 28 versions, with an acknowledged write among them. The state was intact.

**Cause.** The log discarded entries first, and the history was synced up to 200 ms later. A replica that was killed in between could not derive those events again, and all replicas compact at about the same entry.

**Fix.** The stored log keeps the entries until the history has synced their events. The next compaction ends that wait, so a failed history cannot fill the disk.

**Cost.** While the history cannot be written, the stored log is up to twice as long.

**Tests.** `TestLogKeepsEntriesUntilTheirEventsAreDurable`. The in-memory store now checks, in every simulated run, that a compaction can be postponed.
`soak --duration 4m --feeders 200` then passed once each with the two seeds that had failed, 12 and 13.
