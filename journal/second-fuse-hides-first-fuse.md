# A second blown fuse hides the first

Found by a tester (a model) on real processes.

**Steps.** Two fuses, sm and sn, leave one segment. An open remote tie senses m1, behind sm. Nothing senses n1, behind sn.

1. A fault in n1 blows sn.
2. Between 1 and 4 s later, a fault in m1 blows sm.

**Seen.** Only m1 is listed. n1 is dead and faulted, but counts as live. An open mark of sn then lists it as `held`, and not as `faulted`. With 10 s between the faults, n1 is listed as `possible_trip`.

**Likely cause.** `explainsPassage` in `internal/supervisor/estimate/unexplained.go` lets an inferred trip explain every passage before its sighting. The first passage is examined only after the second trip has been inferred. The tie's record shows that m1 outlasted that passage.

**Open.** `TestSecondFuseTripKeepsTheFirstListed` in `internal/supervisor/execute` is expected to fail.
