# A run can blame the supervisor for a forecast that it has not received

Found by the fuzzer (seed 5401320). A close left a feeder with large capacitors 0.14% above its limit, at the scale of a later, lower step.

**Cause.** The scenario's driver sends the profile as an ordinary write at time 0. Here the leader was paused at that instant, and partitions followed. The write arrived after about 5 s,
just after the new leader had logged the outage. Until then, only the `peak_scale` setting applied. The case passes without the pause, and without the partitions.

**Open.** The driver should deliver the forecast before time 0. That changes the timing of every stored case, and was not tried. The case `first-forecast-arrives-late` in `internal/check/fuzz` is expected to fail.
