# A later trip clears a segment in the zone of a possible trip

Found by a tester (a model) on real processes.

**Steps.** Two fuses, sl and sk, leave a2. Behind sl lie l1, the manual switch sl2, and l2, with a manual tie tl2 to feeder b. No lateral has a sensor. Every move is marked at once.

1. A fault in l2 blows sl. Both laterals are listed as `possible_trip`.
2. After 50 s, when the events have been compacted, a fault in a2 trips the feeder, or an operator opens the switch that supplies a2.
3. A crew opens sl2. An operator marks it open, and releases l2.

**Seen.** l2 is listed as `no_path`, with the next action "Closing tl2 passes the check for faults", although nobody has inspected sl or patrolled l2. If the crew closes tl2 while feeder b is dead, automation then closes its breaker onto the fault. Without step 2, the next action is "Do NOT close".

**Likely cause.** l2 inherits the second loss of voltage, whose verdict for it is `Clear`. Only `isBehindPossibleTrip` in `internal/supervisor/estimate/unexplained.go` keeps the first fault, and it follows the switches that are closed now. It ignores the logged `TripZone`, which still holds l2.

**Open.** `TestLaterTripKeepsTheZoneOfAPossibleTrip` in `internal/supervisor/execute` is expected to fail.
