# The margin of a repeated relief kept a segment dead after the load had fallen

Found by the fuzzer. Load rose by 16% for 19 s, and relief dropped one segment twice. It then stayed dead, although it fitted even at its raised load.

**Cause.** A [repeated relief](load-draws.md) adds the meters' error on the whole feeder to the dropped segment. Only supply or a new forecast removed that margin.

**Fix.** The margin ends once the live load that shares the feeder's limits has fallen by the margin's size. The segment returns to its measured load, and the close passes the usual
admission. The total is then below the one that needed relief by that same margin, so restoration cannot undo the relief at a constant load.

**Cost.** The leader keeps the margin's size in memory. After a failover, the segment keeps the higher figure until it has supply or a new forecast discards it.
The segment's own measured excess always lasts that long, because nothing measures a dead segment and a guess could overload the backup.

**Test.** The case `relief-margin-outlasts-spike` in `internal/check/fuzz`.
