# A blown fuse places its fault in a lateral that was already disconnected

Found by a tester (a model) on real processes. The fuse sm supplies m1, and the manual switch sm2 joins m2 to m1. Neither segment has a sensor.

1. A crew opens sm2 and marks it. m2 is dead and `held`.
2. Between 3 and 65 s later, a fault in m1 blows sm.
3. m2 is listed as `faulted` too, with the advice to send a crew, although it had no supply at the trip.

The same happens if sm2 is a fuse. A fault that trips the breaker leaves m2 `held`.

**Likely cause.** Not traced. `findSightedCut` gives the loss of m1 no lower bound in time, so it may precede the open mark, and m2 joins its zone. The passage that proved the trip would date it.

**Open.** `TestFuseTripExcludesADisconnectedLateral` in `internal/supervisor/execute`.
