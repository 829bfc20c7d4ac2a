# Marking a tie closed placed a fault in the live backup

Found by a tester (a model) on real processes. A crew closed and marked an advised manual tie. The backup's segment beside it, which has no sensor, was then listed as faulted and dead, if the backup had had a recent outage.

**Cause.** A mark does not date its close, so the tie may have conducted at the fault's trip. The backup's segment inherited that loss of voltage, although its own feeder's sensor had stayed live.

**Fix.** A loss that may precede a closed mark does not cross the switch to a segment whose joined sensor has recorded that time. Had the switch been closed, that sensor would hold the loss itself, or the current of a fuse between them. In the latter case the loss still crosses.

**Cost.** None known.

**Test.** `TestCrewRegressions` in `internal/supervisor/execute`.
