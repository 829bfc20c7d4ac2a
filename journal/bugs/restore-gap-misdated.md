# After a restore, the lost period was reported as complete

Found by a tester (a model). The report of the time between the backup and the restore had no incident and no gap.

**Cause.** The gap took its end from the snapshot's wall time, which is the backup's. A gap with an unknown end also counted as ended.

**Fix.** The gap before a restored snapshot ends at the first dated entry after it.

**Cost.** None.

**Test.** `TestGapOfARestoreLastsUntilTheClusterResumes` in `internal/history`.
