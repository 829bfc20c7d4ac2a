# A withdrawal said that no return was pending, and the backup's then moved live load

Seen once by a tester (a model), and reproduced by a fixer (a model). A feeder's return had finished, while a mode delayed the return that it had started on a backup.

**Cause.** A withdrawal found the backups through the feeder's pending return and its ties. Both are gone once that return has finished.

**Fix.** A backup's record lists the feeders whose requests cover it. A withdrawal ends those returns too, and prints each one. It warns of a backup whose [own request](withdrawal-ends-backup-return.md) stays pending.
One list decides both the effects and the write. This only ends more returns.

**Cost.** A new field, `Feeder.return_origins`. If two requests cover one backup, the withdrawal of either ends its return.

**Tests.** `TestWithdrawalOfACompletedReturnEndsTheBackups` and `TestWithdrawalNamesTheBackupsOwnReturn` in `internal/supervisor/execute`, and `TestBackupsReturnFollowsItsRenamedOrigin` in `internal/supervisor/modelchange`.
