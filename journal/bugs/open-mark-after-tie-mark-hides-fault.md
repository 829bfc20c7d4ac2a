# An open mark after a tie mark hides a fault behind a silent indicator

Found by a developer (a model), in variants of crew sequences. A fuse blew with its breaker silent. A tie was marked closed early, and then the fuse open. The backup's breaker later closed onto the fault.

The lead was that such a segment loses `unproved` when its neighbour has supply again. That still happens: it counts as live, as it did before that outage. Every unsafe close in 100 variants also occurred without that outage.

**Cause.** With the tie marked closed, the open implied no outage, so the segment had no verdict.

**Fix.** An open mark logs `unproved` for the unsensed segments that only a closed mark then supplies, if a controller on the other side is silent or has a passage.

**Cost.** A make-before-break transfer of an unsensed lateral beside a silent controller needs a repair report, or a line test at its next outage.

**Test.** `TestOpenMarkAfterATieMarkKeepsAVerdictBehindASilentIndicator` in `internal/supervisor/execute`.
