# A probe energized a held segment

Found by a tester (a model). An operator opened a recloser in its dead time, and another probed the segment behind it through a tie.

**Cause.** `FindObstacle` let every authority from `ByOperator` up pass a hold, and `Probe` is higher.

**Fix.** Only an operator's close of a named switch passes a hold, or a silent held switch beside one.

**Cost.** A probe of a held segment needs its release first.

**Test.** `TestProbeNeedsTheReleaseOfAHold` in `internal/supervisor/execute/observe`.
