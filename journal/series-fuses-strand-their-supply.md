# Two possible trips in series strand the segment before them as `no_path`

Found by a tester (a model) on real processes.

**Steps.** No switch has a line test. The fuse sl joins l1 to a2, and the fuse sl2 joins l2 to l1. Neither l1 nor l2 has a sensor.

1. A fault in l2 blows sl2. Both l1 and l2 are listed as `possible_trip`.
2. A fault upstream of a2 trips the feeder. A tie restores a3, which the remote switch s2 joins to a2.

**Seen.** After 35 s, a2 is still dead as `no_path`: "no operable switch leads to a live segment", although s2 does. Its next action names no fuse, and l1 and l2 are `no_path` too. An operator's open and release give the same result. With the two fuses in parallel, a2 is restored.

**Likely cause.** `isBehindPossibleTrip` in `internal/supervisor/estimate/unexplained.go` counts sl2 against l1, since it is not on the supply path of l1, although it lies downstream. The planner then rejects the pickup, and the explanation finds no reason for that.

**Open.** `TestSegmentBeforeTwoPossibleTripsInSeriesHasAPath` in `internal/supervisor/execute` is expected to fail.
