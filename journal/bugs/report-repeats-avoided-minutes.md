# The report counted avoided minutes once for each open fault

Found by a tester (a model) on real processes. With two faults on a feeder, 100 customers avoided 200 customer-minutes a minute, even while they were out again.

**Cause.** Each row had a baseline of its own.

**Fix.** The avoided time of a row ends at the next interruption of its segment, which takes over the rest of the baseline.

**Cost.** None.

**Test.** `TestSegmentAvoidsEachMinuteOnce`.
