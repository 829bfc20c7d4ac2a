# 22 healthy segments were dead at the end of two record checks

Found by a tester (a model). Six `unproved` zones, which no line test could reach, cut off the other segments.

**Likely cause.** In each of the six, the workload had marked the indicator at the zone's entry as bad during the outage, and as good seconds later.
A bad mark can make a zone a suspect. A good mark [lowers no verdict](../../docs/operating.md), since it does not show that the indicator worked at the trip.
The product advised a patrol, which the workload never made. The good mark's effect said only that cleared segments may be energized.

**Not established.** A test reproduces this for a switch beside the faulted segment. The recorded switches lay further from the fault, and such a mark
left the segments clear in the test's network. Why it did not in the records is unknown.

**Fix.** The effect and the manual say what such a segment still needs. Two more effects were corrected: a release no longer
announces an automatic close of a switch with no controller, and `supply-only` warns that it may pick up load at once.

**Tests.** `TestGoodMarkSaysThatUnprovedSegmentsRemain` and `TestReleaseAnnouncesNoCloseOfAManualSwitch` in `internal/supervisor/execute`.
