# A heartbeat that was not logged lowered a verdict

Found by `fuzz`, with seed 320013018. Both controllers of a dead segment were down, one with an unanswered close, so the segment inherited
a trip upstream and became `in_zone`. The other controller returned with no new event, and the verdict fell to `clear`.

**Cause.** The lower verdict was correct: the heartbeat proved that the segment had had no supply. But the proof was not in the log, so
the next leader could lose it. The leader logged a heartbeat if a verdict depended on its anchors, and not if it depended on its time.

**Fix.** `ListDecisiveAnchors` compares with an estimate whose records also end where the log ends.

**Cost.** Some more heartbeats are logged beside silent switches and failed tests. The format is unchanged.

**Tests.** `TestRegressions/unlogged-heartbeat-lowers-verdict`, which is `seed-320013018` with a seed that still failed.
