# An early closed mark of a fuse erases its possible trip

Partly fixed. Found by a tester (a model). A `possible_trip` fuse was marked closed before its replacement. Its faulted lateral left the outages, and an untested close then met the fault.

**Cause.** `resolvePossibleTrip` read the mark as an inspection that found the fuse intact. An early mark is the same request.

**Fix.** The mark leaves each unsensed, unrepaired segment of the zone `unproved`.

**Cost.** The next outage of a lateral whose fuse was intact needs a line test or a repair report, and so does the supply of the segment before it.

**Open.** The lateral still leaves the outages at the mark, although it is dead and faulted. The alarm `unproved` names it until its repair report.
No list can be right in both of these histories, whose observations and requests are equal. Two unsensed laterals, X and Y, lie behind one indicator.

1. Y has the fault, and its fuse is marked closed early.
2. X has the fault, and Y's fuse is found intact and marked closed.

`TestUnexplainedFaultCurrentListsTheFusesThatIndicatorsAllow` requires that Y leave the list in the second. Only a request that tells an inspection from a close would separate them.

**Tests.** In `internal/supervisor/execute`: `TestEarlyFuseMarkAllowsNoUntestedClose` and `TestRepairReportRestoresAnInspectedLateral`. `TestEarlyClosedMarkKeepsAPossibleTrip` is expected to fail.
