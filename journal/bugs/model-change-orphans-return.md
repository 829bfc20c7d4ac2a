# After a model change, a return could not be listed or withdrawn, and still approved closes

Found by two testers (models), the second as `model-change-drops-pending-return`. A feeder with a pending return was renamed, or its covered switches moved to another feeder.

**Cause.** The switches kept their marks by switch id, and the feeder kept its request by feeder id.

**Fix.** `convertReturns` derives the request from the switches. A feeder with the same id or the same breaker keeps its return.
A switch with another feeder or another normal position leaves the return, with a note, since nobody asked for what its move would now do.

**Cost.** The operator must request that return again.

**Why the checks missed it.** The model edits of `fuzz` rename no feeder and move no normal open point, since the auditor judges a run against one model.

**Tests.** `TestRenamedFeederKeepsItsReturn` and `TestReturnEndsForAChangedSwitch` in `internal/supervisor/modelchange`.
