# A spike beside a silent meter kept a backup full

Found by the fuzzer. A backup's load rose by 55% for 10 s while one of its switches was silent. A healthy segment then stayed dead.

**Cause.** [No figure was lowered](silent-meter-lowers-measured-load.md) while a meter was missing, even one that had been raised without that meter.

**Fix.** Such a figure follows the remaining meters, but never falls below the one from before the meter went missing. An excess that only that meter located therefore still counts.

**Cost.** That lower bound is in the leader's memory, so a new leader takes the logged figure for it.

**Test.** The case `silent-meter-keeps-spike` in `internal/check/fuzz`.
