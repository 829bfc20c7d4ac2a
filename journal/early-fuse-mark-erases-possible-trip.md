# An early closed mark of a fuse erases its possible trip

Partly fixed. Found by a tester (a model). A `possible_trip` fuse was marked closed before its replacement. Its faulted lateral left the outages, and an untested close then met the fault.

**Cause.** `resolvePossibleTrip` read the mark as an inspection that found the fuse intact. An early mark is the same request.

**Fix.** The mark leaves each unsensed, unrepaired segment of the zone `unproved`.

**Cost.** The next outage of a lateral whose fuse was intact needs a line test or a repair report, and so does the supply of the segment before it.

**Open.** The lateral still leaves the outages at the mark, although it is dead and faulted. Keeping it listed would need a repair report after every inspection.

**Tests.** In `internal/supervisor/execute`: `TestEarlyFuseMarkAllowsNoUntestedClose` and `TestRepairReportRestoresAnInspectedLateral`. `TestEarlyClosedMarkKeepsAPossibleTrip` is expected to fail.
