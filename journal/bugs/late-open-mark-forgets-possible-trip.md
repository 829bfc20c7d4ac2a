# A late open mark did not reinstate the fault of a possible trip

Found by a tester (a model) on real processes. A crew disconnected the faulted end of a lateral and replaced its fuse. The fuse was marked first, and that end was then listed as `held`, not as `faulted`.

**Cause.** The closed mark cleared the zone with no record that its supply was only assumed.

**Fix.** It logs that for each unrepaired segment beyond the fuse's own.

**Cost.** Within 24 hours of the fuse's mark, an open mark lists such a segment as faulted even if the fuse was intact. Report it repaired.

**Test.** `TestLateOpenMarkReinstatesAPossibleTrip` in `internal/supervisor/execute`.
