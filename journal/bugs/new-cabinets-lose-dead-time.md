# Replacing a dead segment's cabinets gave it the full cold load

Found by `fenmark fuzz`. The electronics of every switch around a dead segment were replaced. Its pickup, or a later one, was then refused for a rating that it would have kept.

**Cause.** Only the cabinets' events dated the outage. With none left, the outage counted as longer than the cold-load ramp.

**Fix.** The leader keeps its last bound for that outage, and takes the longer of it and the logged age on the wall clock. It drops the bound when the segment becomes live, or when its own clock may have stopped.
The bound also serves for the ended outage, unless the events show several.

**What remains.** A new leader has no such bound, and counts the full cold load.

**Tests.** `TestRegressions/new-cabinets-lose-dead-time` and `new-cabinets-lose-outage-duration` in `internal/check/fuzz`.
