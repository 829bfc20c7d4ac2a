# A backup stayed off normal after all repairs

Seen by a tester (a model). Three simulated storms of 700 faults and repairs on 48 feeders left 2, 4 and 4 switches off normal, with all load supplied and no violation.

**Cause,** in the one that was traced. A backup moved its own load away to make room for a pickup, and a second fault then reopened the tie. A return to normal
found backups only through closed ties, so it did not cover that transfer.

**Fix.** The log records, on a tie, the feeder that automation supplied through it. That feeder's return covers the backup as if the tie were still closed, and its withdrawal ends the backup's return too.
A person's move of the tie, or the completed return, clears the record. As before, a backup's scope has [only automation's moves between live segments](return-undoes-neighbour-switching.md), and each close is admitted.

**Limits.** The backup needs its own request if the feeder has no open switch left or was renamed, or if the tie has since supplied the other side.

**Test.** `TestReturnCoversABackupWhoseTieHasReopened` in `internal/supervisor/execute`.
