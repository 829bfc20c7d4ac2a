# Over DNP3, a dip of a source started switching within its delay

Found by a tester (a model) on real processes: in 3 of 60 dips of 3 s, automation opened the first recloser and moved the feeder to its tie. The release did so in none of 120.

**Cause.** Since [a collapse may precede a trip](collapse-hides-fault.md), the first segment waits for a later report of its breaker. If the breaker misses its polls, it counts as silent, and the segment is pending with no awaited report.
The planner isolates such a segment as a fault, and did not ask whether a lost source explains it.

**Fix.** A pending segment that closed switches join to a lost source is not isolated, and its region is not planned, until `source_loss_delay_s` has passed or the source has returned.

**Cost.** A fault that coincides with the loss, beside a silent controller, is isolated up to that delay later. The source is dead meanwhile.

**What remains.** If the breaker falls silent before its first report of the loss, no source counts as lost, and the readings are those of its trip. With no reclosing, automation then isolates the first segment within a second.

**Test.** `TestBreakerThatFallsSilentInADipStartsNoSwitching`, in which 2 of 12 seeds failed. In 120 simulated dips on the reference radio, three started switching before the fix, and none after.
