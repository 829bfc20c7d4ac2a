# A segment that lost supply with no majority confirmed a later forecast step

Found by a tester (a model) on real processes. An outage and a step both began while two replicas were down. The close after the repair left 4,139 kVA on a 4,000 kVA feeder.

**Cause.** With no sample of its own, the new leader [logged](forecast-raised-in-outage-excuses-cold-load.md) the forecast in force, which no meter had confirmed.

**Fix.** It logs the lowest step that has started. If an outage begins during a failover, and the normal state breaks a limit only above that step, a segment can stay dead as `limit`.

**Test.** `TestUnmeasuredOutageConfirmsNoLaterStep` in `internal/supervisor/execute`.
