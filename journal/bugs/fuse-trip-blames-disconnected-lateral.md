# A blown fuse places its fault in a lateral that was already disconnected

Found by a tester (a model) on real processes. The fuse sm supplies m1, and the manual switch sm2 joins m2 to m1. Neither segment has a sensor.

1. A crew opens sm2 and marks it. m2 is dead and `held`.
2. Between 3 and 65 s later, a fault in m1 blows sm.
3. m2 is listed as `faulted` too, with the advice to send a crew, although it had no supply at the trip.

The same happens if sm2 is a fuse. A fault that trips the breaker leaves m2 `held`.

**Cause.** A loss that only a mark implies has no lower bound in time. The loss of m2 so spread to m1, where the fuse's later trip counted as its cause.

**Fix.** A fuse's trip explains no unobserved loss beyond a switch that was marked open before the trip was inferred. If that mark may have followed the fault current, the lateral is in the zone that is logged with the trip.

**Tests.** `TestFuseTripExcludesADisconnectedLateral` and `TestFuseTripIncludesALateralThatIsMarkedOpenJustAfterIt` in `internal/supervisor/execute`.
