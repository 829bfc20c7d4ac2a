# A tie mark erased a pending verdict behind a silent breaker

- **Found by** a tester (a model), on the real system.
- **Symptom.** A lateral with no sensor was `unproved` behind a silent breaker. Another controller regained its radio, and the lateral's tie was marked closed 7 s later. The verdict became `clear`, and automation closed onto the fault. A mark in the first seconds of a leader's term did the same.
- **Cause.** In both intervals silence rules out no working link, so the verdict was `pending`. A mark logged no pending verdict, since it drops no event. But this verdict rested on a loss that only the open mark implied, and the closed mark removed that loss.
- **Fix.** A mark logs such a verdict as `unproved` (`NeedsUnprovedFinding`), as it does outside those intervals.
- **Cost.** The segment needs a line test or a repair report.
- **Tests.** `TestTieMarkKeepsAPendingSuspect` and `TestFailoverNearATieMarkKeepsASuspect`.
