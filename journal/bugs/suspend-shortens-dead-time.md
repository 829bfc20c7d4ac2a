# After a suspend of every replica, a pickup had no cold load

Found by `fenmark fuzz`, as `ratings`. A feeder tripped while the clocks of all replicas stood still. Its restoration then loaded it 2% above its rating.

**Cause.** An outage's duration is bounded by a status of its switches and that status's age, which the local clock measures. The statuses from the suspend seemed to come from the future, so an outage of 14 s had a negative bound.
When a neighbour's report showed the segment live, its cold load came from that bound until its own switches reported. One more close was admitted meanwhile.

**Fix.** A status has no known age if it seems to come from the future, or if log time has jumped since the stamp that dates it. An outage with no bound has the full cold load.

**Cost.** After such a jump, a pickup that fits only with a partial cold load waits for the next exchange with its controllers.

**Limit.** If the wall clocks stand still too, log time does not jump, and a bound can still be too short until the first reports arrive.

**Test.** `suspend-shortens-dead-time` in `TestRegressions` of `internal/check/fuzz`.
