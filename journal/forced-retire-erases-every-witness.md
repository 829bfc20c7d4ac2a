# Key files written after a forced retirement erase every witness

Found by a tester (a model) on real processes.

**Steps.** Stop one of three replicas for good. Run `key add` and `key retire --force`, and restart a second replica. Then run `provision`, and restart every controller on its own disk.

**Seen.** Both replicas hear every controller but elect no leader, and the status asks for a repair of the radio. With files written between `add` and `retire`, they recover at once.

**Likely cause.** The new file shares no generation with the old one, so `loadState` discards the record as another cluster's.

**Open.** `TestWitnessSurvivesForcedRetirement` in `internal/controller`.
