# After a close by hand during a fault, the estimate excluded an open under a grant

Found by `fuzz`, with seed 210012638. A crew closed a tie 21 ms after a trip, and the second feeder tripped 22 ms later.
A switch of a healthy segment then opened under its grant, and the estimate counted it as closed until its report arrived.

**Cause.** The estimate bounded what the controllers tell each other one outage at a time. If the supply between two outages is shorter
than the sensors' delay, the controllers mix the two. A breaker counts its first trip with the second loss too, or a peer's report of the first outage passes as fresh in the second.

**Fix.** After such a supply, any switch around the segment may open under its grant, until a command ends that.
The controllers are unchanged: they open only dead switches, and the supervisor closes them again.

In 4,000 variants of the case, with other ties, faults and delays, 286 had this error. Counting only the repeated trip left one. With the fix, none of 8,000 runs has it.

**Cost.** A test through such a switch counts as possible, not certain, until the switch reports.

**Tests.** `TestRegressions/hand-close-in-fault-hides-grant-open` and `TestRegressions/grant-mixes-two-outages` in `internal/check/fuzz`.
