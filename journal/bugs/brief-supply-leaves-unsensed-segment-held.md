# A brief supply left a segment with no sensor held

**Found by** a tester (a model), on real processes. An operator opened a recloser, and later closed it onto a fault further out. The holds of the sensed segments ended. One behind a manual switch stayed `held`, and kept its healthy zone dead, on 8 of 10 feeders. `ec8eac45` does the same.

**Cause.** A supply that is reported together with its end is read from the segment's own switches, and this one has no controller.

**Fix.** Such a segment takes the evidence of the nearest sensed segments, if each has it, and if the manual switches between have no order and no mark since the hold began. A lasting supply already ends its hold on that evidence.

| attempt | result |
| --- | --- |
| End its hold in the step that ends the neighbour's | It missed a neighbour whose supply was logged before the trip. |
| Take the evidence of any joined segment | 4 of 8 simulations still stranded load. A farther segment reported first, and the nearest one's old outage then held it anew. |
| Require the nearest ones | 1 of 64, and 1 of 8 real feeders. The rule for a lasting supply had the same mistake. |
| Correct that rule too | 0 of 200 |

**Cost.** While the nearest sensed segment is silent, the hold lasts, as that segment's own does.

**Tests.** `TestBriefSupplyEndsTheHoldOfAJoinedSegmentWithNoSensor`, which also keeps the hold behind a later mark, and the cases `brief-supply-ends-unsensed-hold` and `brief-supply-ends-hold-beside-two-sensors`. Each fails without the fix.
