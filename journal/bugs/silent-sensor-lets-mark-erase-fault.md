# An early closed mark erased a fault whose sensor was silent

Found by a tester (a model) on real processes. A lateral's only controller fell silent before its fault. A closed mark then removed it from the outages, and automation could close onto it.

**Cause.** Only a segment with no record at all kept its fault across a mark. This one had a live record from before the fault.

**Fix.** The rules for a fault or a failed test behind a mark apply to every segment with no switch in contact.

**Cost.** After a real close, the segment stays listed until its controller or a repair is reported.

**Test.** `TestClosedMarkKeepsAFaultBesideASilentSensor` and `TestEarlyMarkKeepsAFaultWhileItsOnlySensorIsSilent` in `internal/supervisor/execute`.
