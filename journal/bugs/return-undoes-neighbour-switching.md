# Returning one feeder undid an operator's switching on another

Found by a tester (a model). The return of a faulted feeder also reversed a planned transfer on its backup.

**Cause.** Each transfer of a return requested the return of the whole backup feeder.

**Fix.** The log records whether automation made a switch's last move. On a backup, the request covers only such switches, and only those between live
segments.

**Tests.** `TestReturnLeavesAnOperatorsTransferOnTheBackup` in `internal/supervisor/execute`.
