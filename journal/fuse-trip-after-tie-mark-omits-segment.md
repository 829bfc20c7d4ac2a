# A fuse that blows soon after a tie's mark leaves a dead segment unlisted (open)

Found by `TestRandomCrewSequences`. A crew closes and marks a manual tie, and 2 s later a fault blows a fuse behind it. The fault is located, and the sensed segments are listed with the advice to inspect the fuses. The segment with no sensor just behind the fuse stays logged as live.

**Likely cause.** A switch with a mark proves no voltage on its other side, since the mark may be early. So nothing proves the fuse open, and the segment takes its supply from the recorded positions.

No fix has been tried.

**Test.** `TestFuseTripSoonAfterATieMarkListsItsWholeOutage` in `internal/supervisor/execute`, expected to fail.
