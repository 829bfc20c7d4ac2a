# The console and the history showed a plan as applied, and it was then lost

Found by a tester (a model) on real processes, with one replica and most witnesses down, and then one old disk.

**Cause.** Only `ListPlans` waited until the plan's entry was secured. `GetFeeder` and the history read a copy of the committed state.

**Fix.** `GetFeeder` shares the rule of `ListPlans`. The history [waits too](audit-log-omits-writes-after-rollback.md).

**Cost.** With a replica down, the console shows a plan as applied one radio round trip later.

**Test.** `TestFeederShowsAPlanAsAppliedOnlyOnceItIsSecured`.
