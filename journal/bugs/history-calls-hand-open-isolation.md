# The history said that an open by hand isolated a fault

Found by a tester (a model) on real processes. The switch had no controller, and there was no fault.

**Cause.** Every open that was not a trip, commanded or held was taken for one under a grant.

**Fix.** An inferred open is given no purpose.

**Cost.** None.

**Test.** `TestInferredOpenHasNoPurpose`.
