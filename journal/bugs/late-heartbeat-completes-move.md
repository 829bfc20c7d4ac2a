# The heartbeat that completed a move lowered a verdict, and was not logged

Found by `fuzz`, with seed 400140922. A controller died just after it had reported an open. When it returned 17 s later
with no event, a segment beyond the next recloser fell from `faulted` to `doubtful`.

**Cause.** A switch joins two sections until its record extends `sense_ms` past its open. The joined section held a tie that was marked closed,
so a loop was possible, and a false flag did not count against the trip. The lower verdict was correct, but its proof was not in the log:
the search for decisive heartbeats covers only the switch's own sections.

**Fix.** The leader logs a status that completes the last logged event, if the controller has been silent since that event.

**Cost.** At most one more record for each such event.

**Test.** `TestRegressions/late-heartbeat-completes-move`.
