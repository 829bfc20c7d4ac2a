# A feeder's supply-only mode lifted its substation's advisory mode

Found by a tester (a model). A proposed pickup ran with no approval once the backup was set to `supply-only`.

**Cause.** The modes of feeder, substation and system were combined by their maximum. They have no total order: for a pickup, `advisory` is stricter than `supply-only`.

**Fix.** Planning and release check a move against each of the three. A model change that merges both modes into one feeder's gives it `disabled`, the only mode that allows no more than either.

**Cost.** Such a pickup waits for an approval.

**Why the checks missed it.** The auditor checks each mode by itself, and would have reported the move. `fuzz` never drew a substation's mode,
and drew both modes on one backup only when two independent actions happened to overlap. Its feature `modes-and-returns` now draws both.

**Tests.** `TestSupplyOnlyKeepsTheApprovalOfAnotherScope` in `internal/supervisor/execute`, `TestInheritedAdvisoryAndSupplyOnlyBothApply` in `internal/supervisor/modelchange`.
