# An interrupted backup deleted the previous backup's history

Found by a tester (a model).

**Cause.** The backup file was replaced, and the old history removed, before the new history's download began.

**Fix.** Two files cannot be renamed at once. So the history is first written under a name that holds a digest of the new backup, then the backup is
renamed, and then the history. A restore prefers the history whose name has its backup's digest. If the history fails, the state goes to
`FILE.state-only`, and a whole earlier backup stays.

**Test.** `TestInterruptedBackupLeavesAWholeBackup` in `deploy` kills the command after each rename, and restores each result.
