# A verdict alternates although its anchors are logged

Found by `fuzz`, with seed 400105189. Two feeders trip 0.5 s apart, and the silent tie between them is in doubt after an unproved election. A segment beside the tie alternates between clear and suspect with each heartbeat.

**Cause.** The newest statuses proved the trips apart, with anchors at their arrivals. `recordDecisiveAnchors` logged anchors at the present, which allow for the drift since then and no longer gave that proof.

**Fix.** It logs the anchor of the arrival too.

**Test.** The regression case of this name, which fails on a wrong estimate. It stays marked as K25 for another failure, which it had before the fix too: the segment stays dead beside the tie in doubt.

**Cost.** One more anchor for each switch in such an entry.
