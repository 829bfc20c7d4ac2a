# A tag with silent controllers was listed as not live

Found by a tester, which is a model, on real processes. With both controllers of a tagged segment silent, a close by hand left the tag `confirmed` and not `live`.

**Cause.** `Tag.live` came from the log alone, which has no age.

**Fix.** `live` now means "not proved dead", so a client that follows the docs is safe unchanged. The proof is a reading of the last 5 s that follows the confirmation, with no fresh reading, closed switch or switch in doubt against it. `supply_unknown` tells the two cases apart. `outages`, the feeder view and a new alarm say the same.

Holding back `confirmed` until the reading was rejected: a restart replays the confirmation, so the flag would have gone back to false.

**Cost.** Every tag on a segment is unknown for a round trip after another is confirmed there. A segment that no controller senses is always unknown.

**Test.** `TestUnobservedSegmentUnderATagIsUnknown`.
