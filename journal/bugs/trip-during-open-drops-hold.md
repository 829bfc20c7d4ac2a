# A trip upstream during an operator's open let automation backfeed the load that the open was to drop

Found by a tester (a model). The answer to the open named two segments, and said that automation would not undo it. The breaker tripped while the switch
was opening, and automation supplied both segments through a tie.

**Cause.** Only the start of an outage could hold its segment, and this one began with the trip.

**Fix.** The operator's plan lists the live segments behind its switch. Automation energizes none of them while the plan runs, and the dead ones are held
once the switch opens. If the open fails, they are restored. The auditor now allows this hold, though promise 8 does not require it.

**Cost.** After such a trip, restoration waits for the end of the operator's plan.

**Tests.** `TestTripDuringAnOpenHoldsTheDroppedLoad` and `TestTripDuringAnOpenThatFailsHoldsNothing` in `internal/supervisor/execute`.
