# Relief dropped a grown load, and restoration picked it up again without end

Found by a tester (a model). The converse also happened: a spike on the backup kept a dropped segment dead for good (`load-spike-locks-out-segment`).

**Cause.** The breaker's excess was spread evenly over the feeder. A dropped segment so kept too low or too high a figure, and nothing could replace it.

**Fix.** A measurement polls every switch of the feeder, and credits each excess to the segments between two of them. A new forecast discards the figure of a segment that has been dead for 5 minutes.

**Cost.** One poll of each switch, when currents change on a feeder that is above its forecast. A segment that had a spike of its own waits for that forecast.

**Tests.** `TestReliefDropsAGrownLoadOnce` and `TestLoadSpikeIsNotCreditedToAnotherSegment` in `internal/supervisor/execute`.
