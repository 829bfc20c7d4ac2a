# A return loaded an advisory backup through a tie that was dead when the plan was made

Found by a tester (a model), also in its record check. A backup tripped while it supplied another feeder, and was set to `advisory`.
After returns of both feeders, one plan restored the backup and put a repaired segment of the other feeder on it, with no approval.

**Cause.** The return approved a close if no tie lay on its present supply path. A switch with two dead sides has no such path.

**Fix.** `isApprovedByReturn` judges the plan's result: normally closed switches alone must supply every segment that it energizes.
That also fixes `return-restores-advisory-neighbour`.

**Cost.** A plan is approved whole, so its other closes wait for the operator too.

**Why the checks missed it.** The auditor accepted in `advisory` mode every move of a switch that a return covered, whatever it energized.
It now accepts such a close only if the feeder that supplies it gains its own segments alone, or if it ends a return's transfer.
The feature `modes-and-returns` of `fuzz` draws the situation, and fails without the fix.

**Tests.** `TestReturnApprovesNoSupplyThroughADeadTie` in `internal/supervisor/execute`, `TestReturnApprovesNoLoadAcrossATie` in `internal/check/audit`.
