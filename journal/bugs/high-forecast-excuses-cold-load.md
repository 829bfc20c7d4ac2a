# A forecast that was too high let cold load overload a feeder

Found by the fuzzer. With a forecast 40% too high, a close put 7,203 kVA on a 5,749 kVA feeder.

**Cause.** At the forecast's scale, the normal state breaks the rating, so the exception of promise 3 disregarded cold load. At the true load, the normal state keeps it.

**Fix.** The leader measures each feeder's load as a fraction of the forecast in force. Cold load is disregarded at a step only if the normal state also breaks the limit at that fraction of the step.
Otherwise the state must keep the limit, with cold load, at the highest scale at which the normal state does. This only adds refusals. A new leader starts from 0, except [for a feeder that has tripped](failover-forgets-load-of-dead-feeder.md).

**Cost.** A feeder that is really overloaded in its normal state gets its last segments back only once a part of it has been measured, with at least 10 A.

**Limits.** The fraction [came from one meter](one-meter-confirms-forecast.md) for the whole feeder. A forecast that is right now and too high later cannot be detected, so its later steps keep the exception.

**Tests.** `TestColdLoadIsExcusedOnlyByMeasuredLoad` in `internal/supervisor/limits`, and the cases `high-forecast-excuses-cold-load`, `tenfold-forecast-excuses-cold-load` and `seed-200083706` in `internal/check/fuzz`.
