# A late open mark does not reinstate the fault of a possible trip

Found by a tester (a model) on real processes.

**Steps.** Two fuses, sl and sk, leave a2. Behind sl lie l1, the manual switch sl2, and l2. No lateral has a sensor.

1. A fault in l2 blows sl. Both laterals are listed as `possible_trip`.
2. A crew opens sl2, and replaces sl.
3. An operator marks sl closed, and then sl2 open.

**Seen.** l2 is listed as `held`, and as `no_path` after its release. Its close is not advised. With the marks in the other order it is `faulted`.

**Likely cause.** `resolvePossibleTrip` in `internal/supervisor/execute/observe/possibletrips.go` clears the joined segments of the zone without `recordAssumedSupply`, so `reinstateFaults` skips them.

**Open.** `TestLateOpenMarkReinstatesAPossibleTrip` in `internal/supervisor/execute` is expected to fail.
