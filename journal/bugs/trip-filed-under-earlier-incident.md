# A trip was filed under an earlier incident

Found by comparing the storm report with the plant's trace. Of 48 storms of 30 faults on 24 feeders, two merged or split incidents, for four causes.

| Cause | Change |
| --- | --- |
| A segment's supply and its next loss were reported together, before the trip that explains the loss. Nothing filed it again later. | A supply that has outlasted a trip always ends the incident. |
| The same, in a segment that was a suspect behind silent controllers. | The same rule. |
| A suspect that was only assumed to be dead passed its incident to a trip 9 s later, as if a close had energized its fault. | That needs a close that may have followed the start of its outage. |
| A late report dated an outage more than 1 s before its entry, and so gave it a new id. | It keeps the id of the logged outage that began within it. |

None of the 48 merges or splits an incident now. One differs from the trace, where a trip follows a transfer's open within 39 ms.
In another the trace's report was wrong: it filed a fault that began during a transfer under no incident, and now gives it one.

A leader that was elected during a reclosing sequence made two or three incidents of it in 10 of 120 runs, since its controllers' reports ended in different shots.
An ended outage now takes the incident of the joined outage that continues it, which cured 2, and a new outage that of the interruption which a reclose has just ended, which cured the other 8.

A reclose that was logged together with its trip was listed as "closed without a command", since no earlier record showed the sequence. The history now reads the cause of the move.

**Tests.** `TestTripAfterAnUnreportedSupplyHasItsOwnIncident`, `TestSequenceThatANewLeaderJoinsIsOneIncident`, `TestRecloseWithNoLeaderIsListedAsAReclose` and `TestTransferThatWasListedAsAnIncidentSaysSoInThatTimeline`.
