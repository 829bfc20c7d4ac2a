# After a failover, a tripped feeder of an overloaded source stayed dead

Found by `fenmark fuzz` (seeds 210000451, 210014641, 300001058 and 300001957).

**Cause.** The normal-state exception disregards cold load only where [measured load confirms the forecast](high-forecast-excuses-cold-load.md). That measurement was not logged, and no later leader can measure a dead feeder.

**Fix.** For a source with such an exception, the log holds each feeder's measurement or one that is lower by at most 1% of the forecast. A leader with none of its own uses it while the feeder's breaker is open. A model change that raises the nominal load lowers it.

**Why it is safe.** It is the measurement on which the earlier leader would have admitted the same close. A higher forecast since then still counts as unconfirmed.

**Cost.** A log entry for each such change, only at sources whose normal state breaks a limit.

**Test.** The case `failover-forgets-load-of-dead-feeder` in `internal/check/fuzz`.
