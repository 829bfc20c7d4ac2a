# A forecast below the measured load let a pickup overload a feeder

Found by a tester (a model). After `forecast 0s=0.5`, a backup carried 11,000 of 10,000 kVA.

**Cause.** A measurement was logged only above the forecast. A dead segment that had matched the old forecast counted at the new one, and so did a feeder that could not be measured just then.
After 5 minutes, any forecast also discarded a dead segment's measurement.

| option | result |
| --- | --- |
| Refuse a forecast below the measured load | Rejected on paper. `1s=0.5` has the same effect one second later. |
| Give each dead segment its last measurement for the whole outage | Rejected on paper. Load that fits at night would stay dead. |
| Let a fall count as far as the live feeders measure it | Kept. The forecast is one scale for the utility, so their median tests it. |

**Fix.** The leader logs that median, up to the highest forecast that it has confirmed, and treats it as one more forecast scale. It survives a failover.
A new forecast also pins a dead segment that had measured more than that. Only a request that says so discards a measurement.

**Cost.** A true fall frees capacity only after the feeders' next measurement. With no measurable feeder it frees none.

**Two related leads.**

- An open by hand looked like a fall of the load, so the segments behind it lost their measured scale before the mark. The mark now restores it, for 30 minutes and under the same leader.
- A forecast error below a meter's rounding of 0.5 A counts as confirmed. Both loads give the same reports, so no supervisor can tell them apart. A current below 10 A confirms nothing, which bounds the error at 5%.

**Tests.** `forecast_test.go` in `internal/supervisor/execute`.
