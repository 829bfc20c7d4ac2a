# A later trip hid a crew's open

Found by `fuzz`, with seed 300088133. While the radios were down, a crew pulled a fuse. It was marked open just after an election, and then marked closed early.
A close by hand later tripped the feeder. When the radios returned, automation backfed the segments behind the fuse.

**Cause.** The open mark left no hold. A tie in doubt counted as a second supply, and a segment that was logged as live got none.
The trip was then reported first, and explained the outage. The earlier loss with no sag changed nothing, since a loop may hide a sag.

**Fix.** An open mark ignores closes in doubt, and gives a live segment a suspended hold, which ends when its supply is shown.
A recorded loss that nothing explains makes the outage unexplained, even if a later trip was reported first.

**Cost.** More outages need a release: those behind an open mark whose controllers stay silent until a trip, and those in a possible loop that show no trip.

**Test.** The regression case of this name in `internal/check/fuzz`.
