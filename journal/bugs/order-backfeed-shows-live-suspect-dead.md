# A segment that an order's tie backfed was called dead

Found by a tester (a model), on real processes. The segment had no sensor, and the tie lay in the next zone.

**Cause.** Only the open switches of its own zone counted as a doubt.

**Fix.** Any path to a source through the switches of an order makes its supply unknown.

**Cost.** None.

**Test.** `TestSegmentThatAnOrderMayBackfeedIsNotCalledDead` in `internal/supervisor/execute/request`.
