# A forecast counted as measured load, and relief dropped customers for it

Found by a tester (a model). A forecast of 1.018 on a feeder at 98.6% of its rating raised `overload`, and three segments were dropped. Switching one feeder also turned the forecast of its source's other feeders into a measured overload.

**Cause.** The fit kept the model's current if the meter was within 2% below it. The check of a feeder that is being switched fitted only that feeder.

**Fix.** A fit whose result counts as measured allows no current above a meter's, beyond its rounding to 1 A. Before a switching feeder logs a violation, the feeders that share its limits are fitted too.
Capping at the reported current exactly was tried first, and turned 1,000 kVA into 994 by rounding.

**Cost.** More load flows near a limit, and during switching under a forecast that is slightly high.

**Test.** `TestForecastWithinTheMeterToleranceDropsNoLoad` and `TestSwitchingCountsTheOtherFeedersOfASourceAsMeasured` in `internal/supervisor/execute/feeders`.
