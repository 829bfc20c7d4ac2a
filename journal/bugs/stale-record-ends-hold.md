# A closed mark ended a hold on the stale record of a silent controller

Found by `fenmark fuzz`, once it drew closed marks that precede their close. A crew opened a manual switch while the controllers behind it were silent, and marked it open and later closed.
The hold ended at the mark, although the switch was still open. The next trip upstream then counted as the cause of the outage.

**Cause.** A hold ends with a measured supply. The last record of a silent controller, from before the open, counted as that measurement.

**Fix.** The switches must have just reported the end of an outage, or one must have a status that was sampled after the hold began. Until then the hold stays suspended, and returns with any loss of supply.
Only a segment with no controller still relies on the marks alone.

**Cost.** If the crew did close, and a trip follows while all of the segment's controllers are still silent, it counts as held until they report.

**Tests.** `TestEarlyClosedMarkEndsNoHoldWhileSensorsAreSilent` and `TestSupplyEndsHoldOnceSilentSensorsReportIt`.
