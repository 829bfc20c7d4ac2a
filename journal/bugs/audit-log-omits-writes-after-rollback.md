# After a rollback, an intact replica's audit log omitted writes

Found by a tester (a model). A replica that held lost entries rejoined by a snapshot. Its history lacked the writes that had reused their indexes, and named no gap.

**Cause.** The history's coverage was by index alone.

**Fix.** The database stores the skips of the log from which its events come. At a new skip it deletes the events and the coverage past it, in one update, and copies the
gap from a peer that has applied that skip. Events also wait until every write, tag and applied plan up to them is secured, so the history shows no plan as applied that a
rollback can remove.

**Cost.** The events of lost entries are deleted. With a replica down and the witnesses silent, the history stops at the first such entry, and lists name the gap.

A backup then saves the history up to that entry, with a warning (`TestBackupKeepsTheHistoryWhileAWriteIsUnsecured` in `internal/console`).

**Test.** `TestEventsOfLostEntriesGiveWayToTheSurvivingLog` and `TestUnsecuredEntryIsAGapUntilItIsSecured` in `internal/history`.
