# Automation energized a crew's outage just after new cabinets

- **Found by** `fenmark fuzz`, seed 400196089 (`forbidden_move`).
- **Symptom.** A crew opened a breaker 0.26 s after its substation's cabinets were replaced, while the other substation's radio was delayed by 7 s. The outage was logged as unexplained, yet a plan energized one of its segments 1.4 s later.
- **Cause.** The new record of an open tie began with both sides dead, so the tie counted as possibly closed at either loss. The estimate joined the crew's outage to a trip on the other side, 11.5 s older, and that ended the unexplained origin. The breaker's record also began after the open, so its report did not hold the segment.
- **Fix.** A trip or a command explains no outage across a switch that is open throughout its record, unless protection or a grant opened it (`isOpenThroughoutRecord`). Fault location still counts that switch as possibly closed.
- **Failed attempt.** Ending only the loss zone at the tie: `hasCoincidentFaultCurrent` then found the same trip beyond the zone's boundary.
- **Cost.** If a switch was closed at a trip, opened by hand or by command, and then lost its record, the outage behind it needs a sag of its own to count as a trip. Otherwise it may wait for a release.
- **Test.** `TestRegressions/seed-400196089`.
