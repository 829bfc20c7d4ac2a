# Load that waited after its source's return became held

Found by a tester (a model), on real processes. A segment that waited for an allowance behind two untouched manual switches was held 30 to 50 s after the rest of its feeder had been restored.

**Cause.** Compaction dropped the events upstream. The outage then seemed to end at a manual switch, and `isCutByManualSwitch` took the missing loss beyond it as proof of an open by hand.

**Fix.** That proof needs records beyond the switch that reach back to the loss. Without them, an explained outage keeps its origin, and any other is unexplained, which needs a release too.

**Cost.** After a new cabinet upstream, an unmarked open by hand is listed as unexplained instead of held.

**Test.** `TestRegressions/waiting-load-becomes-held-after-return`, which failed 7 of 9 runs before.
