# A confirmed tag called a segment dead that an open order had supplied

Found by a tester (a model), before any release. A crew moved a lateral to another feeder under an order that it had yet to complete. The lateral's
former zone then lost supply, and a tag on the live lateral said that it was dead.

**Cause.** A tag's supply followed the recorded positions to a sensor. It read neither the order nor `supervisor/supply`.

**Fix.** A segment is not called dead while any switch of an open order can join it to a source, and a tag on it raises `tagged_unknown`. It is called live only if
`supervisor/supply` says so.

**Tests.** `TestTagCallsNoSegmentDeadThatAnOrderMaySupply` and `TestTagCallsNoSegmentLiveBehindACandidate`.

**A second case.** A lateral's fuse had blown, and a crew closed its silent tie by hand. The trunk's dead reading then crossed the fuse, which is recorded as closed now that
no position is inferred. The third release had the same error across a manual switch, when a backfeed was marked late. A reading now crosses a switch
with no controller only into a segment that has no controller and no tie (`TestDeadReadingCrossesASwitchOnlyToASegmentWithNoOtherSupply`).
So a segment with a manual tie and no sensor is never called dead.
