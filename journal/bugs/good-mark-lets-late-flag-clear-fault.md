# After a good mark, a late flag from the time of the bad mark cleared a fault

**Found by** a tester (a model), on real processes, in 3 of 3 runs. The release ec8eac45 has it too.

**How it showed.** An indicator flagged falsely, was marked bad, and lost its radio. A fault before it was isolated. After `indicator-good` its radio returned, the old false flag
balanced the faulted segment, and automation closed onto the fault.

**Cause.** The count rule dropped flags by the present mark, not by the mark in force at the event.

**Fix.** A good mark logs its time in `Switch.earlier_equipment`. The indicator counts as bad for each judgement whose unsettled losses may precede that time
(`judge/equipment.go`). The bound on those losses is the one that decides whether a switch may have been closed at them, and an undated loss may precede any time.

A logged cabinet and sequence number, from the first status after the mark, was considered and not built. It needs a second log entry and a rule for new cabinets, and a later
status does not say which of its events followed the mark.

**Cost.** A fault so soon after the mark that its time bounds cannot order the two is judged as with a bad indicator.

**Left open.** A good mark that an earlier release logged has no time. Outside the count rule, a late false flag can still count as fault current: for a lateral incident, for the trip of a
silent switch, and at the border of an outage whose origin is examined (the readers of `HasBadIndicator`).

**Tests.** `TestLateFalseFlagClearsNothingAfterAGoodMark` (one switch or the whole feeder silent, each with and without a restart: all four had a second trip before the fix),
`TestIndicatorIsTrustedForAFaultAfterItsGoodMark`.
