# A late passage behind an open mark locates no fault

Found by a tester (a model). A blown fuse was marked open and released while its breaker was silent. The late report located no fault, and after an early tie mark automation closed onto it.

**Cause.** `isFuseMarkedOpen` required the hold, which the release had ended. The search for fuses also stopped at a switch that was marked open after the passage.

**Fix.** Both use the time of the sighting. Until the passage is compacted, a closed mark keeps the verdict as it does beside a silent controller.

**Test.** `TestLatePassageBehindAnOpenMarkLocatesItsFault` and `TestLatePassageListsAPossibleTripAfterMarks` in `internal/supervisor/execute`.
