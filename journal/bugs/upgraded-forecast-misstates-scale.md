# An earlier release's forecast was shown as in force before its first step

Found by a tester (a model). After `forecast 60m=0.5` under `6ad9d68` and an upgrade, `fenmark forecast` said that every close is checked at 0.5 times nominal load.

**Cause.** The leader [already used `settings.peak_scale`](forecast-future-step-applies-now.md) until the first step, but `GetSettings` did not.

**Fix.** The answer lists that scale as the step in force.

**Cost.** None.

**Test.** `TestEarlierForecastWithOnlyFutureStepsKeepsTheConfiguredScale` in `internal/supervisor/execute`.
