# A forecast that is too high lets cold load overload a feeder (open)

Found by the fuzzer. With a forecast 40% too high, a close put 7,203 kVA on a 5,749 kVA feeder.

**Cause.** At the forecast's scale, the normal state breaks the rating, so the exception of promise 3 disregards cold load. At the true load, the normal state keeps it.

**Tried.** Holding cold load to the normal state's value passes both cases. But a feeder that is really overloaded in its normal state could then never get all of its own load
back, which promise 6 requires, and three tests of the limit check failed. It also still allows an overload up to that value.

**What a fix needs.** The exception should apply only where measured load confirms the forecast. The log keeps only load above the forecast.

**Tests.** The cases `high-forecast-excuses-cold-load` and `tenfold-forecast-excuses-cold-load` in `internal/check/fuzz` are expected to fail.
