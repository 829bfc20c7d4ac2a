# A corrected mark left an order's step settled

Found by a tester (a model), on real processes. A tie was marked closed, and then open since its crew had yet to close
it. A tag behind it was then called dead.

**Cause.** A marked step stayed marked.

**Fix.** A switch is also under its order while its recorded position differs from its last step.

**Cost.** None.

**Test.** `TestCorrectedMarkLeavesItsStepOpen` in `internal/supervisor/execute/request`.
