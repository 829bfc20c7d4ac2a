# The retained events of a new cabinet were discarded

Found by a tester (a model). A line test then met a fault that the grants had isolated.

**Cause.** A record began at the newest status. Also, no report carries event 0, so event 1 served as the initial state and lost its passage.

**Fix.** The record begins with the retained events, and waits for those that a lost entry had acknowledged. If event 1 has a sag, event 0 is derived from it and from the replaced record.

**Cost.** None.

**Test.** `TestRetainedEventsOfNewCabinetsLocateAFault` and `TestRestoreReadsTheRetainedEventsOfNewCabinets` in `supervisor/execute`.
`TestFaultThatNewCabinetsIsolatedWithoutABackhaulIsNotTested` in `deploy` runs the same steps on real processes.
