# An early closed mark of a tie clears the segment beside a possibly tripped fuse

Found by a tester (a model) on real processes.

**Steps.** No switch has a line test. A segment has two laterals: one behind a fuse, and one behind a manual switch and then a fuse, with a manual tie at its end.
Put a fault at that end, so that both fuses show `possible_trip`. Open the manual switch, mark it open, and release the hold.
Mark the tie closed, open the backup's breaker, close the tie by hand, and release the backup.

**Seen.** The mark warns that a command would be refused, but the suspect leaves the outages. Automation then closes the backup's breaker onto the fault. With the mark after the close, the breaker stays open.

**Likely cause.** The mark logs the segment as live, and `isBehindPossibleTrip` then finds the backup's sensor in its island.
`isCutFromPossibleTrip` does not apply either, since the segment borders the fuse. Both are in `estimate/unexplained.go`.

**Open.** `TestTieMarkKeepsTheSuspectBesideAFuse` in `internal/supervisor/execute`.
