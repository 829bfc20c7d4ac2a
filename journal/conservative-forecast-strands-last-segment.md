# A slightly high forecast keeps a repaired feeder's last segment dead at 37% loading

Found by a tester (a model) on real processes.

Feeder a (3,000 kVA) has three segments of 800 kW, and its backup has no room.

1. Set `fenmark forecast 0s=0.5 12h=1.3`, so that the normal state is at 104% in 12 hours. The true scale is 0.46.
2. Put a fault in a1, and repair it with a return to normal after 4 s.
3. a3 stays dead with `limit`: "feeder a would carry 3023 kVA". An operator's close is refused too. The whole feeder would carry about 1,110 kW, and cold load ends after 15 minutes.

**Control.** With a true scale of exactly 0.5, all three segments are restored.

**Likely cause.** The confirmed fraction is about 0.9, so `listUnconfirmedThresholds` (limits/unconfirmed.go) has the state checked, with cold load, at the scale where the normal state is exactly at its limit.
The normal state fails that with any cold load, however far away the excepted step is.

**Open.** `TestLightlyLoadedFeederIsRestoredLongBeforeAnExceptedPeak` in `internal/supervisor/execute`.
