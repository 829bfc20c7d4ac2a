# One mistyped forecast disabled restoration, even after its correction

Found by a tester (a model). After `forecast 0s=0.01` and then `0s=1`, no healthy segment was restored, and restarts did not help.

**Cause.** Measured load was logged as a factor on the forecast, here 100. The corrected model had 100 times the load, and its load flow had no
solution. The review that would have lowered the factor returned on that error.

**Fix.** The log holds an absolute scale, combined with the forecast by maximum. Each measurement starts from the forecast, and not from the last measurement.
It searches for the scale that gives the reported current, and takes a load flow with no solution as too high. A new leader converts the factors of earlier releases, and measures every feeder.

**Cost.** Several load flows for each measurement above the forecast, where there was one.

**Tests.** `TestCorrectedForecastAllowsRestoration` and `TestMeasuredFactorOfAnEarlierFormatBecomesAbsolute` in `internal/supervisor/execute`.
