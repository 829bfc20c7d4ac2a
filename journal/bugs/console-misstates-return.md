# The console promised moves that a return does not make

Found by a tester (a model) in a browser. The return of a backup feeder said "Load on ties moves back", and nothing moved. In advisory mode, "Repair and return" waited for another approval.

**Cause.** The dialog had fixed text, and a return did not approve its own closes.

**Fix.** The dialog shows the supervisor's effects, which name the switches that the return covers and those that it does not. A return approves its own closes. A pending one can be withdrawn beside its mark.

**Cost.** None.

**Tests.** `TestReturnNamesItsSwitchesAndCanBeWithdrawn` and `TestRepairAndReturnNeedsNoApprovalInAdvisoryMode` in `internal/console`.
