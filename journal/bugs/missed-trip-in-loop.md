# A missed flag at a tripped breaker stranded a segment of a loop

Found by `fenmark fuzz`. A crew had closed a loop, and the indicator of one tripped breaker missed. Its first segment stayed dead, although the next switch had flagged the current as leaving.

**Cause.** An indicator that is proved wrong means that no fault was shown beside it. That rule did not apply in a loop, where the other supply may have shown one.

**Fix.** It applies in a loop too if every boundary switch has reported in full, none is marked bad, one has flagged an exit and none an entry. A shown fault needs a flagged entry.

**Cost.** None found.

**Test.** `TestRegressions/missed-trip-in-loop` in `internal/check/fuzz`.
