# A neighbour's repair report ended a whole failed test

Found by a tester (a model). A switch with no line test closed onto the fault within a second.

**Cause.** `FailedSet` gave up once any member had a report.

**Fix.** The other members stay suspects, which only a line test may energize.

**Cost.** Where no line test reaches them, each needs its own report.

**Test.** `TestReportForOneSegmentLeavesTheRestOfItsFailedTest` in `supervisor/execute`.
