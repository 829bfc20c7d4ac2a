# An early closed mark ended the hold of a segment with no controller

Found by `fuzz`, with seed 200069010. The mark preceded the close, and the held segment behind it was still sensed as dead.

**Cause.** For a segment with no controller of its own, the marked positions alone proved a supply.

**Fix.** If manual switches join it to a held segment with a controller, that one's supply must be proved.

**Test.** `TestEarlyClosedMarkEndsNoHoldThatAJoinedSensorCovers`.
