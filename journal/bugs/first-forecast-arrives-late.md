# A run blamed the supervisor for a forecast that it had not received

Found by the fuzzer (seed 5401320). A close left a feeder with large capacitors 0.14% above its limit, at the scale of a later, lower step.

**Cause.** The scenario's driver sends the profile as an ordinary write at time 0. Here the leader was paused at that instant, and partitions followed. The write arrived after about 5 s,
just after the new leader had logged the outage. Until then, only the `peak_scale` setting applied.

**Fix.** In virtual time, a profile with several steps is also sent 2 s before time 0, which waits for its acknowledgement. The product, the auditor and the case are unchanged.

**Cost.** Such cases start 2 s later, which shifts their random draws. On real processes, `run` still sends the profile only at time 0.

**Test.** `TestRegressions/first-forecast-arrives-late` and `seed-300073805` in `internal/check/fuzz`.
