# After a pause, the list of repairs was 25 s stale

Found by a tester (a model). A replica was paused for 5 s while it ranked the faults.

**Cause.** A result was kept for five times as long as it took, the pause included. The other cache also renewed a result from before a pause.

**Fix.** No result outlives 4.5 s from the start of its computation. An older ranking is served only if its input is unchanged, and is otherwise refused. `ListRepairs`
also proves the view.

**Cost.** A ranking that takes over 2 s uses one core for as long as someone asks. While such a storm changes, the alarms can briefly lack their ranks.

**Test.** `TestCachesReturnNothingFromBeforeAPause` in `internal/console`.
