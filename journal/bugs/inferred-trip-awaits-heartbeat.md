# A healthy segment behind a manual recloser was a suspect until a heartbeat came

Found by `fenmark fuzz`, through its assertion that no verdict changes more than 5 s after an observation. Two faults tripped a recloser with no controller, and its breaker.
Once the breaker had closed again, the healthy segment behind the recloser needed a repair report for 6 s, and then nothing.

**Cause.** An inferred trip may belong to a second loss of voltage, until a status from after the sighting shows that there was none. Both verdicts followed from the statuses at hand.
But the estimate did not list that status as missing, because the segment's only controller was at an open switch. So nobody polled for it, and its arrival did not have the area planned again.

**Fix.** For a loss that no switch has observed, `ListMissingReports` includes each switch in contact whose record ends before the sighting. No rule for a verdict changes.

**Cost.** Polls of that segment's controllers.

**Test.** The regression case `inferred-trip-awaits-heartbeat`.
