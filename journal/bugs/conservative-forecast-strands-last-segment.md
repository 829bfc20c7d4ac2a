# A slightly high forecast keeps a repaired feeder's last segment dead at 37% loading

Found by a tester (a model) on real processes.

Feeder a (3,000 kVA) has three segments of 800 kW, and its backup has no room.

1. Set `fenmark forecast 0s=0.5 12h=1.3`, so that the normal state is at 104% in 12 hours. The true scale is 0.46.
2. Put a fault in a1, and repair it with a return to normal after 4 s.
3. a3 stays dead with `limit`: "feeder a would carry 3023 kVA". An operator's close is refused too. The whole feeder would carry about 1,110 kW, and cold load ends after 15 minutes.

**Control.** With a true scale of exactly 0.5, all three segments are restored.

**Cause.** The confirmed fraction is about 0.9, so `listUnconfirmedThresholds` (limits/unconfirmed.go) has the state checked, with cold load, at the scale where the normal state is exactly at its limit.
The normal state fails that with any cold load, however far away the excepted step is.

**Fix.** A threshold is checked only for a step that can begin before the cold load of a close released now has ended. Without cold load, the threshold is
an ordinary scale below the exception. Every step is still checked as before, and no rule on faults, tags or holds has changed.
Log time can lag after a period with no leader, so a step also counts if the wall clock says that it is near. The forecast logs its wall time for that (`Policy.forecast_wall_ms`). In one from an earlier release, every step counts.

**Sibling.** Measured load was scaled down with each step. So with a forecast of 0.5 now and an excepted 1.3 later, a measured 1.0 with cold load was checked nowhere.
A state that needs the exception must now also pass without the later steps.

**Cost.** One more load flow for such a state. If the excepted step is near, the segment still waits: its cold load could then break a limit that the normal state keeps.

**Tests.** `TestLightlyLoadedFeederIsRestoredLongBeforeAnExceptedPeak`, `TestUnconfirmedStepCountsIfColdLoadMayReachIt` and `TestLaterExceptedStepExcusesNoColdLoadOnMeasuredLoad` in `internal/supervisor/execute`.
