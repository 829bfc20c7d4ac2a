# An early closed mark erases an unproved verdict

Found by a tester (a model). A crew closes a silent tie onto a dead lateral, which then has a fault and is `unproved`. An early closed mark of its manual switch cleared it, and an untested close met the fault.

**Cause.** `IsUnprovedBehindMark` kept the verdict only of a segment with no controller, not of one whose controllers are silent.

**Fix.** It covers both. `newUnprovedFinding` numbers the finding after the segment's ended outages, so that an earlier supply does not end it.

**Cost.** The next outage of such a segment needs a line test or a repair report, unless a controller has reported its supply.

**Test.** `TestEarlyClosedMarkKeepsAnUnprovedVerdict` in `internal/supervisor/execute`.
