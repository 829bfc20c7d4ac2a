# A segment behind an unproved open mark advised to wait for good

Found by a tester (a model), after an earlier one had seen it once. A crew opened and marked a switch of a faulted zone, and reported the far part. That had only a manual tie. Its cause was `excluded`, and its next action "Wait a few seconds".

**Cause.** The cause `open_mark` was given only where a plan would follow the attestation.

**Fix.** It is also given where the mark is the only obstacle. No switching changes.

**Test.** `TestPatrolledSegmentWithOnlyAManualTieNamesTheOpenMark`.

**Cost.** The fixes here change answers, and no switching. Their cost in time was not measured apart.
