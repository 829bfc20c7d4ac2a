# A search for a transfer was never made

Found by a tester (a model), in two ways. Ending two switching orders 2 s apart left an idle outage dead for good. After a storm on 90 large feeders, an unrelated fault got no transfer in 6 minutes.

**Cause.** A decision within 5 s of a search skipped its own, and scheduled no other. Under an overload, each skipped search woke its whole area 5 s later, and those wakes alone counted as the backlog that skipped them.

**Fix.** A paused search wakes its area at the end of the pause. An overload puts the area in a queue that is served only with no backlog, 32 segments in a step.

**Cost.** One more search after a change within a pause.

**Test.** `TestChangeDuringThePauseOfASearchPermitsATransfer` and `TestDeferredSearchesDoNotSustainAnOverload` in `internal/supervisor/execute/restore`. The second needs an input delay to begin the overload, since planning takes no virtual time.
