# After a failover, a returning meter discards measured load, and a pickup overloads the feeder

Found by a tester (a model) on real processes.

Feeders a and b have three segments of 300 kW each, and a tie joins a3 and b3. Feeder a is rated 2,300 kVA.

1. At 0 s, the radio of sa2 fails for 32 s. At 8 s, the load of a1 rises fivefold: the breaker measures 2,100 kW, which a1 and a2 share in the log.
2. At 15 s, the radio of the breaker sa1 fails for good. At 28 s, kill and restart the leader.
3. At 32 s, sa2 returns. At 45 s, a fault begins in b1.
4. The tie closes: feeder a carries 2,700 kW (117%), with no overload alarm.

**Cause.** Only the leader's memory recorded that the scale of a2 included a share of the excess of a1. Its successor lowered a2 when sa2 returned, and no meter could raise a1.

**Fix.** A new leader assumes that of every logged scale behind a silent breaker, and lowers none until the breaker reports. That also covers a meter that returns during the failover.

**Cost.** After a failover, an ended spike behind a silent breaker counts until the breaker returns.

**Tests.** `TestNewLeaderKeepsTheSharedExcessOfSilentMeters` and `TestFailoverKeepsASharedExcessBehindASilentBreaker` in `internal/supervisor/execute`.
