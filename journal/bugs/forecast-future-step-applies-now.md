# A forecast that starts in the future applied at once

Found by a tester (a model). After `forecast 6h=0.7`, a tie closed and put 7,000 kW on a 6,000 kVA feeder.

**Cause.** `SetForecast` discarded the scale in force, so nothing covered the time before the first step.

**Fix.** It logs the scale in force as a first step. Before the first step of a forecast that an earlier release logged, `settings.peak_scale` applies.
A forecast that is lower than the measured load had the same effect, so the feeders beside dead segments are now measured before anything is planned with it.

**Cost.** None.

**Tests.** `TestScaleInForceLastsUntilTheFirstStep` and `TestForecastBelowTheMeasuredLoadFreesNoCapacity` in `internal/supervisor/execute`.
