# An open mark took the load behind a tripped manual recloser off the outages

Found by `fuzz`, seed 740001086. A recloser with no controller tripped for a fault beyond the next controller. A crew opened a switch between the two, and marked it. The dead segment between the recloser and that switch then showed as live.

**Cause.** The exit explains the passage, so no lateral incident opens. That segment was unknown only because closed switches joined it to a dead one, which the mark ended.

**Fix.** If fault current left the zone with the loss behind an open mark, the nearest protective switch above becomes the only candidate of an incident. It has no suspects, since the fault lies further out.
Its load is `possible_trip` until its own mark. The rule runs at the mark, and at each report beside it, so a late report counts too.

| option | why it lost |
| --- | --- |
| Log the recloser as open | A wrong inference would allow a close into a loop. |
| Give the candidate its usual suspects | Its open mark would list healthy segments as faulted. |
| Derive the doubt in the answer, with no record | It would end when a tie supplies the far side. |

**Regression.** A tester (a model) found that the open mark of a tie that had always been open listed the neighbour's load. The marked switch must now have been closed at the loss, and the flag of a switch that tripped is no exit (`TestOpenMarkOfAnOpenTieListsNoTripOfTheNeighbour`).

That tester also found the same loss with a fault before the marked switch, and no indicator above. A measured sag then counts in place of the exit (`TestOpenMarkBeyondAnUnindicatedFaultKeepsItListed`).

**Cost.** If protection further up cleared the fault instead, a crew must still mark that switch closed.

**Tests.** The case of that name, which failed under 21 of 21 seeds, `TestOpenMarkBelowATrippedManualRecloserKeepsItsLoadListed` and `TestOpenMarkOfATrippedManualRecloserLocatesNoFaultBehindIt`.
