# After a failover, a returning meter discards measured load, and a pickup overloads the feeder

Found by a tester (a model) on real processes.

Feeders a and b have three segments of 300 kW each, and a tie joins a3 and b3. Feeder a is rated 2,300 kVA.

1. At 0 s, the radio of sa2 fails for 32 s. At 8 s, the load of a1 rises fivefold: the breaker measures 2,100 kW, which a1 and a2 share in the log.
2. At 15 s, the radio of the breaker sa1 fails for good. At 28 s, kill and restart the leader.
3. At 32 s, sa2 returns. At 45 s, a fault begins in b1.
4. The tie closes: feeder a carries 2,700 kW (117%), with no overload alarm.

**Control.** With no failover, the tie stays open.

**Likely cause.** `scaleFloor.isShared` is only in the leader's memory. The new leader's first `updateScaleFloors` (execute/feeders/unmetered.go) creates the floors of sa1 and sa2 together, with `isShared` false because the segment had none.
When sa2 returns, both floors of a2 are deleted, so its share of the excess is dropped, and a1 is not raised.

**Open.** `TestNewLeaderKeepsTheSharedExcessOfSilentMeters` in `internal/supervisor/execute`.
