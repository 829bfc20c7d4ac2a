# A silent breaker hid an overload

Found by the fuzzer. A feeder's load rose by 44%, and its breaker's controller died before it reported that. The source ended at 108% of its rating with no alarm.

**Cause.** Only the breaker measures the first segment. That segment counted at the forecast, although every other switch showed the excess.
Also, only a change of the breaker's current started a measurement, so a later rise anywhere on the feeder went unnoticed.

**Fix.** A feeder whose breaker is silent is compared with its other meters every 5 s. A live segment with no meter upstream gets the median measured scale of the metered segments of its normal feeder, weighted by load. The figure is logged, so
admission, relief and the alarm agree. It follows the others down again, but never below the last figure from a meter. A mean was rejected, since one small segment's spike would move it.

**Cost.** The extrapolation can refuse a pickup, or drop picked-up load, that would have fitted. A new leader cannot tell it from a measurement, and keeps it until the breaker reports.

**Limit.** An excess in the first segment alone changes no current that any other switch reports. No supervisor can see it, and `controllers_silent` is the only alarm.

**Tests.** `TestExcessLoadIsExtrapolatedBehindASilentBreaker` in `internal/supervisor/execute`, and the case `silent-breaker-hides-overload` in `internal/check/fuzz`.
