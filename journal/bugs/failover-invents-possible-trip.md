# A new leader suspected further fuses after the blown one was marked

Found by a tester (a model). The leader was killed just after two candidate fuses were marked, one open and one closed. Its successor raised `possible_trip` for a third.

**Cause.** A new term examines the retained fault current again. The marks left no candidate, so the search went beyond an indicator that had flagged nothing.

**Fix.** A fuse that has since been marked open ends the search there, as a candidate does. It clears no other candidate.

**Cost.** None is known.

**Test.** `TestNewLeaderSuspectsNoFurtherFuseAfterAnOpenMark` in `internal/supervisor/execute`.
