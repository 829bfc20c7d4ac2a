# One feeder's return approved new load on an advisory backup

Found by a tester (a model). The repaired segment's upstream switch was tagged, so it was energized from the tie's side.

**Cause.** The fix of `advisory-return-needs-approval` approved the close of any covered switch, wherever its supply came from.

**Fix.** A return approves only a close that no tie supplies.

**Tests.** `TestReturnAddsNoLoadToAnAdvisoryBackup` in `internal/supervisor/execute`.
