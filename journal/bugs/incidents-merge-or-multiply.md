# Faults shared an incident, and transfers added incidents

## Problem

A segment that was logged as dead took the highest incident among the segments that the estimator counted in its trip,
or else a new one. A fault on a backup during a pickup therefore joined the incident that was being picked up, and each
commanded open began an incident. The report credited a segment's remaining avoided minutes to its latest interruption.

## Fix

A segment joins an incident that was assigned after its own loss of voltage, to a segment that closed switches joined
to it. It joins an earlier one only if a close with no line test, or by hand, may have energized a suspect of that
incident. An outage whose origin is a command is shown under incident 0. The log keeps its id, because backoffs and the
division of areas are keyed by it.

## Attempts

Each was compared with the plant's trace on storms of 30 faults in one minute on 24 feeders.

| rule | storms with the right number of incidents |
| --- | --- |
| The estimator's trip, less the segments that were logged dead before the loss | 2 of 10. That trip can span open switches. |
| Only across closed switches, and a suspect across any pending close | 2 of 10. A close with a line test energizes no fault. |
| A suspect only across an untested close, and never a repaired one | 9 of 10 |
| A correction takes the incident of the logged outage with the nearest start | 33 of 40, counting the transfer rows too |

A correction had taken the segment's previous incident by position. That may be how a return's interruption once
landed in an older incident.

A segment that trips again before its supply is logged stays dead in the log, and now moves to the new incident. By
itself that made no count of the ten storms right, and it filed the rows of two trips correctly.

## Left open

In the other seven storms, the count was off by at most 2, or some rows were wrongly taken for a transfer or for none.
I did not trace them all. The origin and the extent of a trip come from the estimator, and both are least certain
during a pickup or a transfer. `TestIncidentsOfDenseStormsAreExact` holds five of these storms.

## A record that arrives after the outage

A change of the radio's timing made seed 23 of that test fail. One segment's switches reported only after its repair, and dated its outage 7 s earlier. It kept the incident of the later trip, which it had been assumed to share.
Such a correction now takes the incident of the feeder's outages with the same start, and keeps the fault of the outage that it covers. Of the seeds 1 to 40, only 27 still fails, as it did before.

**Cost.** The fixes here change answers, and no switching. Their cost in time was not measured apart.
