# A plan showed as running and then as applied at one version

Found by a tester (a model) on real processes. Its checker kept one copy of each version of a plan, and so never stored the applied one.

**Cause.** Until the plan's last entry was secured, `ListPlans` and `GetFeeder` replaced its state, but kept that entry's version and steps.

**Fix.** A replica retains the plan's previous record until then, and shows that record whole. A plan with no previous record is left out.
A snapshot holds no previous record, but `ListPlans` is already refused while a plan in a snapshot is unsecured.
Subtracting 1 from the version would not do, since the plan may really have had that version, with other steps.

**Cost.** The last step shows as done only together with the plan. `restores` is computed at each query, as before, so it is no part of a version.

**Test.** `TestPlanHasOneContentAtEachVersion` in `internal/replica`.
