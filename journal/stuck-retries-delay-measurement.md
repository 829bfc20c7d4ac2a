# Retries of a stuck tie still delayed the measurement of an overload

**Found by** the regression case `stuck-tie-prevents-measurement`, once the radio's draws changed. It failed in 6 of 80 runs: a source ended above its rating with no alarm.

**Cause.** Each failed retry counted as a change of both adjacent segments, and voided the current samples. The breaker's heartbeat had to fall between two retries.

**Fix.** A retry that leaves a stuck switch unmoved no longer counts as a change. The case now passes all 80 runs.

**Cost.** None.

**Test.** That case.
