# A backup stays off normal after all repairs (open)

Seen by a tester (a model). Three simulated storms of 700 faults and repairs on 48 feeders left 2, 4 and 4 switches off normal, with all load supplied and no violation.

**Cause,** in the one that was traced. A backup moved its own load away to make room for a pickup, and a second fault then reopened the tie. A return to normal
finds backups only through closed ties, so it did not cover that transfer.

**No fix was tried.** The log would have to record the feeder for which each transfer was made. Covering every neighbour instead would [undo other switching](return-undoes-neighbour-switching.md).

**Test.** `TestReturnCoversABackupWhoseTieHasReopened` in `internal/supervisor/execute` is expected to fail.
