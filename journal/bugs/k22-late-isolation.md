# K22: faults were isolated late

Found by `fenmark fuzz`. The five seeds have three causes. Each is a case `seed-N` of `TestRegressions` in `internal/check/fuzz`.

## A crew closes a boundary switch again (81008079, 81022024)

**Cause.** The majority was lost, and the grant had ended twice over: the leader had also commanded the first open, and the close came over 500 ms after the trip.

**Fix.** A close by hand within 10 s of the trip renews the grant for that outage, whatever was commanded before it. No patrol or repair fits into that time, and a leader would open the switch too.
The estimator counts such a switch as possibly open. `TestEarlyCloseByHandRenewsTheGrantAfterACommand` tests the controller.

**Cost.** With no majority, such a dead switch now opens again by itself unless its selector is on local.

## A new leader waits again for a dead controller (81280179)

**Cause.** The leader paused just before it would have declared a boundary controller silent. Its successor began that wait anew, 2.2 s after the fault.

**Fix.** When the [backup](backup-isolation.md) of a single fault is due, the switches that have reported open around each segment that still awaits one or two reports. They are dead, and no close follows before the verdict.
The case failed 27 of 302 runs before, and none after.

**Cost.** An open and a close for nothing, if a report that is about 2 s late then clears the segment.

## A crew energizes the fault again (81344407, 81359472; open)

In 81359472, a switch needs 3.9 s to open, and a crew closes the breaker just before that travel ends. The switch must abort, since it may not open under fault current.
After the second trip, 1.8 s of the limit are left for 3.9 s of travel. No controller or supervisor can meet it.

In 81344407, there is no majority, and a crew closes a tie 71 ms after the trip, before any open can end. The second trip's current passes through the segment to a second fault, which masks the first.
Only the evidence of the earlier outage could open the switches. Controllers discard it when voltage returns, which is what keeps a delayed or replayed report from isolating a healthy segment. That rule was kept.
Protection keeps both faults dead until a leader isolates them.
