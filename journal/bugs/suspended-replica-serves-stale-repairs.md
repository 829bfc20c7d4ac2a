# After a suspend, a replica served its earlier ranking of repairs as current

**Found by** a tester (a model), on real processes. For 0.4 s after a suspend of 8 s, a follower listed no repair, and not as provisional.

**Cause.** The ranking's age came from the monotonic clock, without the corrections that the peers had supplied.

**Fix.** Its age includes those corrections. `ListRepairs` proves the view first, which delivers them.

**Not covered.** The console's other caches are read with no new proof, so one that was filled just before a suspend lasts its remaining lifetime, of a second at most.

**Cost.** None seen.

**Test.** `TestRankingFromBeforeASuspendIsComparedWithThePresentState` in `internal/console`. The tester's script passes.
