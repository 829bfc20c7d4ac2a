# Every probe commanded the same stuck switch

Found by a tester (a model). Another switch could have tested the segment.

**Cause.** `FindProbeSwitch` took the first switch that may be commanded, and a stuck one may.

**Fix.** It takes one that is flagged as stuck only if there is no other.

**Test.** `TestProbePrefersASwitchThatIsNotStuck` in `internal/supervisor/execute`.
