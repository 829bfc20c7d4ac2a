# Withdrawing one feeder's return ended a separate return of its backup

Found by a tester (a model). The withdrawal named only the first feeder.

**Cause.** The log did not say whether a request had named the backup itself.

**Fix.** It does now, and such a return outlasts the withdrawal of another.

**Tests.** `TestWithdrawalKeepsTheBackupsOwnReturn` in `internal/supervisor/execute`.
