# An early closed mark of a tie clears the suspect of a possible trip after 30 s

Found by a tester (a model) on real processes.

**Steps.** No switch has a line test. A segment has two fused laterals. One has a manual switch, and behind it a segment with a manual tie.
Put a fault there, so that both fuses show `possible_trip`. Open the manual switch, mark it open, and release the hold.
Mark the tie closed, and wait 35 s. Open the backup's breaker, close the tie by hand, and release the backup.

**Seen.** The mark warns that a command would be refused, but automation closes the backup's breaker onto the fault. Without the wait, the segment is `unproved` and the breaker stays open.

**Cause.** After the tie's mark, both sides of the open manual switch are logged as live, so `compactEvents` drops its open mark.
`isCutFromPossibleTrip` needed that sighting to reach the fuse.

**Fix and cost.** Those of [tie-mark-clears-suspect-beside-fuse](tie-mark-clears-suspect-beside-fuse.md): the verdict needs no sighting.

**Test.** `TestAgedTieMarkKeepsATripSuspect` in `internal/supervisor/execute`.
