# After a close by hand, the estimate was wider than the auditor's (partly open)

Found by `fenmark fuzz`. Each seed is a regression case in `internal/check/fuzz`. In each, healthy load stayed dead.

## Fixed

In a loop, an exit of current may belong to an earlier trip, so it does not always clear its segment.

| Seed | Why the exit does clear it |
| --- | --- |
| 81485299 | Only one switch around the outage can have tripped, and all the segment's own switches have reported. |
| 930080382 | The only other way to a trip led through an open switch, whose last passage was a second old. |
| 81432729 | Only a trip on the supply side has several exits. Each exit therefore needs its own entry through the breaker, and none is left. |
| 81493175, 81400045 | The earlier trip had caused an earlier, brief outage, and no loop existed then ([K26](k26-slow-sensors-strand-load.md)). |

`TestEstimateMatchesOracle` agrees with these rules on seeds 1 to 7,500. That run also found two older rules that cleared a shown fault after three trips in a loop.
An entry was explained by a trip whose current had come from the other supply, and an exit was counted for longer than the trip that it belonged to. `TestEstimateMatchesOracleInLoops` has those seeds.

## Open

These stay expected to fail. The segments wait for a patrol and a repair report.

- **81013017 and 81045247.** A crew supplies a located, temporary fault, and another fault trips the feeder 125 or 209 ms later. The auditor knows that protection takes exactly 80 ms. The supervisor must allow for slower protection
  and one missed indication, with which the first fault is still there. `TestBriefSupplyIsIndistinguishableFromSlowProtection` in `internal/check/stories` plays both, and the replicas receive the same statuses. No fix is safe.
- **81473770.** Two ties closed by hand form a ring, and both breakers trip at once. The exit may belong to the other breaker's trip, if the ring's indicators missed. An attempt ignored missed entries within one trip time of the loss.
  It passed the case, but the oracle showed it to energize a shown fault (seeds 1655, 3490, 4735, 5675 and 7340), so it was removed.
- **81404783.** A silent tie, closed by hand, carried the current out of a segment whose reporting indicators all locate a fault in it. Only the direction of one flag on the other feeder contradicts that.
  No rule was tried: it would let a single indicator elsewhere cancel a located fault.
