# A switch with no line test can close onto a fault that nothing showed

Found in simulated storms. The fault begins on a dead segment.

**Cause.** Such a fault draws no current, so no sensor changes.

**Fix.** None is possible where no line test reaches the segment. Two scenarios, with and without the fault, give the replicas the same statuses up to the close, and promise 6 requires it in the second.
Where a tested and an untested close restore the same load with as many operations and ties, the planner takes the tested one.

**Cost.** None.

**Test.** `TestFaultOnADeadSegmentIsIndistinguishableFromNone` in `check/stories`, and `TestPickupPrefersALineTest` in `supervisor/execute`.
