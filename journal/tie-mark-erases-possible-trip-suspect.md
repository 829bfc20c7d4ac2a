# An early closed mark of a tie erases the suspect of a replaced fuse

Found by a tester (a model) on real processes.

**Steps.** No switch has a line test. Two fuses, sl and sk, leave a2. Behind sl lie l1, the manual switch sl2, and l2, with a manual tie tl2 to feeder b. No lateral has a sensor.

1. A fault in l2 blows sl. Both laterals are listed as `possible_trip`.
2. A crew opens sl2, and it is marked open. An operator marks tl2 closed before the crew closes it.
3. The crew replaces sl, and it is marked closed.
4. An operator opens the breaker of b, the crew closes tl2, and the operator releases b.

**Seen.** l2 is not listed after step 3, and automation closes the breaker onto its fault. If tl2 is marked after step 3, the breaker stays open.

**Likely cause.** The mark of tl2 gives l2 an assumed supply, since its verdict is only `Unproved`. `resolvePossibleTrip` in `internal/supervisor/execute/observe/possibletrips.go` then makes no suspect of a segment that is not logged as dead.

**Open.** `TestTieMarkKeepsTheSuspectOfAReplacedFuse` in `internal/supervisor/execute` is expected to fail.
