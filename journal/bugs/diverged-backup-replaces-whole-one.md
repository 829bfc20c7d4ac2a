# The backup of a diverged log replaced a whole backup

**Found by** a tester (a model). `offline-backup --diverged -o FILE` overwrote a more complete backup with status 0, and left that one's `.history` beside it.

**Cause.** That path wrote the file directly, past the check of an earlier backup. A backup whose history failed had the same gap: it replaced a later one that had no history.

**Fix.** A diverged log is another history, so no comparison of versions applies. The command refuses a path that holds other data or has a history. A backup with no history now compares versions too.

**Tests.** `TestLostUnacknowledgedWriteStopsClosingOnce` and `TestBackupWithNoHistoryReplacesNoLaterOne` in `deploy`.
