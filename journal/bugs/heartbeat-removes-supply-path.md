# A heartbeat made a clear segment unproved while reports were on their way

Found by `fuzz`, with seed 400052565. The controllers of a substation returned after a trip that none had reported.
For 4 ms, a `clear` segment was `unproved`. The error was on the safe side.

**Cause.** The first heartbeat proved that the head of the feeder had stayed live. The supply path then ended at a sectionalizer in contact,
which cannot have cut it. With no path, the estimate assumes any supply. It awaited only the reports of the segment's own zone, so the verdict seemed settled.

**Fix.** With no supply path, the estimate awaits every switch of the trip that is in contact and has not reported, so the verdict is `provisional`.

**Cost.** A plan for that segment can wait for those reports.

**Test.** `TestRegressions/heartbeat-removes-supply-path`.
