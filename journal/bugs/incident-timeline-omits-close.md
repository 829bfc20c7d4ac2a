# A timeline omitted the close that ended its outage

Found by a tester (a model) on real processes. The uplink of the breaker was 0.4 s slower than those of its neighbours.

**Cause.** A move took its incident from its segments, which the earlier reports had already made live.

**Fix.** Such a move takes the incident of the plan of its pending command.

**Cost.** None.

**Test.** `TestCloseReportedAfterItsSupplyKeepsItsIncident`.
