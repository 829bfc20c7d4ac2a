# A lightly loaded feeder confirmed the forecast

Found by a tester (a model) on real processes. A feeder at three quarters of its forecast counted as confirming it, so the normal-state exception admitted cold load above its rating.

**Cause.** The current curve cached pointers to the solver's one result, so every point read the last solution.
With that fixed, a light middle segment still overloaded the feeder: each segment's fraction covers all the load behind its meter, so their mean was too high.

**Fix.** The curve copies the currents. A feeder counts the lowest fraction of its segments.

**Cost.** A feeder that is really overloaded in the normal state can wait for its last segment if one branch is light.

**Test.** `TestLoadOnAPointOfTheCurrentCurveConfirmsNoForecast` in `internal/supervisor/execute`. The light middle segment was checked only in one simulation.
