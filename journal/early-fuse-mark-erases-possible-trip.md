# An early closed mark of a fuse erases its possible trip

Open. Found by a tester (a model). A `possible_trip` fuse is marked closed before its replacement. Its faulted lateral leaves the outages, and an untested close can then meet the fault.

**Cause.** `resolvePossibleTrip` reads the mark as an inspection that found the fuse intact. An early mark is the same request.

**No fix was tried.** One would be to require a repair report for the zone even after an inspection.

**Test.** `TestEarlyClosedMarkKeepsAPossibleTrip` in `internal/supervisor/execute`, expected to fail.
