# An open that awaited its mark made another switch count as open

Found by `TestRandomCrewSequences`. After a trip, a crew opened the second of two manual switches, and closed the breaker before marking it. The first switch was inferred open, and the live segment between them was logged as dead.

**Cause.** Differing voltages proved a switch open across other manual switches whenever a trip had begun the outage, even the trip of the breaker.

**Fix.** That proof now holds for a switch with no controller only if it is a fuse, and no reported or dropped open explains the outage.

**Cost.** The load behind them waits for the mark.

**Test.** "unmarked open beside another manual switch" of `TestCrewRegressions` in `internal/supervisor/execute`.
