# A fuse that a crew pulls counts as blown, and its open mark is ignored

Found by a tester (a model) on real processes. The fuse sl joins the lateral l1 to a2, which has sensors. The only controller of l1 is that of an open tie. There is no fault.

1. A crew pulls sl. Within about 1 s, l1 is listed as `faulted`: "the indications place a fault in it". No switch has sensed fault current.
2. The operator marks sl open. The answer is "sl is already recorded in that position", and neither sl nor l1 is held.

A probe of l1 is then accepted, and energizes it through the tie. A repair report leaves it `unproved`, and no automatic close followed.
If the mark arrives at once, if sl is a sectionalizer, or if l1 has a closed remote switch, l1 is held and has no fault.

**Cause.** Every inferred open of a protective switch was logged as a trip, and an open mark skipped a switch that was logged as tripped. An open tie senses no sag, so nothing contradicted the trip.

**Fix.**

- A fuse's open is inferred only once the indicators in contact on its supply path have reported. If they flagged no current, and no sag shows a trip, it is not logged as tripped. Its lateral is `unproved`.
- An open mark holds a fuse that is logged as tripped, and the segments behind it unless a closed switch there sensed the trip. The fault stays listed.
- A probe of a segment whose outage is unexplained needs a release first.

**Cost.** If every indicator misses a real fault in such a lateral, it is listed as `unproved`, not `faulted`. It needs a release, and a line test or a repair report.

**Tests.** `TestPulledFuseIsHeldAndNotFaulted`, `TestPulledFuseIsNotListedAsBlown` and `TestFuseThatMayBePulledIsNotProbed` in `internal/supervisor/execute`.
