# The advised open was refused, since a proposed plan held it

Found by a tester (a model). In advisory mode, the next action was an open that the cluster refused, with the advice to abort the isolation.

**Cause.** `adviseOpen` did not look for a plan's step, as `explainClosedSwitch` did.

**Fix.** Both use `explainPlannedOpen`.

**Cost.** None.

**Test.** `TestAdvisedOpenIsTheApprovalOfThePlanThatHoldsIt` in `internal/supervisor/execute`.
