# Late open mark in radio outage strands load (open)

Found by a tester (a model) on real processes. If a lateral is transferred by hand while a nearby radio is briefly down, it stays unproved after the controller returns with no event, and strands its new neighbour at the next fault (a regression, probably of af7688f).

**Cause.** The closed mark logs an `unproved` finding, because the silent controller may have sensed fault current. Nothing lowers that finding
when the controller reports that it sensed none.

**Rejected on paper.** The completion of a switching order could record its closes before its opens, so that the lateral has no outage. That would omit
its cold load.

**Open.** `TestTransferByHandDuringARadioOutageLeavesTheLateralClear` is expected to fail.
