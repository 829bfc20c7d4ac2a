# A past forecast peak kept a repaired segment dead

Found by a tester (a model) on real processes. The normal state broke the rating at the measured load, and a higher step began and ended during the outage. This was a regression of [another fix](forecast-raised-in-outage-excuses-cold-load.md).

**Cause.** A sample was compared with the highest step since its time.

**Fix.** It is compared with the higher of the step at its time and the present one.

**Test.** `TestPastPeakLeavesADeadBranchConfirmed` in `internal/supervisor/execute`.
