# A kill just after a compaction lost entries of the audit log

Found by `soak`, once it drew frequent compactions: 2 of 4 runs. After a minority lost its disks, every replica's history lacked 18 to 28 versions, with an acknowledged write among them. The state was intact.

**Cause.** The log discarded entries first, and the history was synced up to 200 ms later. A replica that was killed in between could not derive those events again, and all replicas compact at about the same entry.

**Fix.** The stored log keeps the entries until the history has synced their events. A failure of the history ends that wait, and so does an hour, so the log cannot fill the disk.

A first version let the next compaction end the wait. Seeds 12 and 13 then passed, but 21 and 23 failed: events are stored only once their entries are secured, which can take longer than that.

**Cost.** The stored log is longer meanwhile, and one snapshot stays in memory.

**Tests.** `TestLogKeepsEntriesUntilTheirEventsAreDurable`. The in-memory store now checks, in every simulated run, that a compaction can be postponed.
`soak --duration 4m --feeders 200` then passed once each with seeds 13, 21 and 23. `TestReplacedReplicaCopiesTheHistoryThatTheLogHasLost` now waits for the compaction of the stored log.
