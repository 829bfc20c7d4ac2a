# After a restore, a plan that nobody had approved was shown as applied

Found by a tester (a model) on real processes.

**Cause.** The restore marked a proposed plan as cancelled, but left its steps waiting, so no failed step kept it from ending as applied.

**Fix.** It cancels each unfinished plan, and keeps its waiting steps as failed. This costs nothing.

**Test.** `TestRestoreCancelsAProposedPlan`.
