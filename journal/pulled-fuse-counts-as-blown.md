# A fuse that a crew pulls counts as blown, and its open mark is ignored

Found by a tester (a model) on real processes. The fuse sl joins the lateral l1 to a2, which has sensors. The only controller of l1 is that of an open tie. There is no fault.

1. A crew pulls sl. Within about 1 s, l1 is listed as `faulted`: "the indications place a fault in it". No switch has sensed fault current.
2. The operator marks sl open. The answer is "sl is already recorded in that position", and neither sl nor l1 is held.

A probe of l1 is then accepted, and energizes it through the tie. A repair report leaves it `unproved`, and no automatic close followed.
If the mark arrives at once, if sl is a sectionalizer, or if l1 has a closed remote switch, l1 is held and has no fault.

**Likely cause.** `recordSighting` logs every inferred open of a protective switch as a trip. `hasNoSag` needs a closed switch, and `isCutByUnseenTrip` ignores that the supply side sensed no passage. `MarkPosition` then skips a switch that is logged as tripped.

**Open.** `TestPulledFuseIsHeldAndNotFaulted` in `internal/supervisor/execute`.
