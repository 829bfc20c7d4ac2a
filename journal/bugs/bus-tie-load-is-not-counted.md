# A pickup overloaded a source that supplied another source's bus

A tester (a model) found the bus tie on real processes, with the other [standby breakers](standby-breakers.md). Its fixer (a model) found the backfeed by reading the code.

**How it showed.** Source `b`, rated 2,700 kVA, carried 1,000 kW of its own and 1,000 kW through a closed breaker to the bus of the lost source `c`. Automation added 1,000 kW.
The same happened if a feeder of `b` backfed that bus through its closed breaker, and the pickup was on another feeder of `b`.

**Cause.** Every load flow ends at the bus of another source. It records a loop there, which refuses only a close on the feeder that forms it.

**Fix.** Admission refuses, and plans avoid, each close that draws on such a source (`Term.CheckSourceLoad`). The cause is `close_refused`, and its text names the switch to open.
A bus tie counts if it may be closed, by a command, an order or an unproved open mark. It binds both sources, since no reading shows the loss of one whose bus the other supplies.
So does any recorded path through a feeder.
The first fix also required that the other source was logged as lost. A second tester (a model) closed a marked tie first, so that no reading showed the loss, and got 3,000 of 2,700 kVA.
The second fix exempted a source with no shared limit, and a loop to a bus with no other load. That tester then picked up load on the lost source, and the loop's feeder carried 2,505 of 2,000 kVA.

**Not chosen.** Extending the load flow through the second bus would keep pickups available. The planner's sums by feeder, the measurements, the allowances and the normal-state exception all assume one source for each bus.

**Cost.** No close draws on either source while a bus tie may be closed, an operator's included, even if the limits would allow it. The same holds for both sources while a crew's loop joins them. Load is picked up at the first review after the open, within about 16 s.

**Its hold.** The same tester found that no release ended the hold of an opened bus tie, since no walk covers a source's segment. A release at either bus now does (`TestReleaseAtTheBusOfASourceEndsOnlyTheHoldOfItsBusTie`).

**Tests.** `TestNoCloseDrawsOnASourceWithAClosedBusTie`, `TestPickupAvoidsBothSourcesOfAClosedBusTie`, `TestOpenMarkOfABusTieNeedsAnOrder`, `TestNoCloseDrawsOnASourceInALoopWithAnotherBus`, `TestNoCloseDrawsOnABusThatALoopMaySupply` and `TestNoCloseDrawsOnASourceThatBackfeedsALostBus`. Each fails without the fix.
