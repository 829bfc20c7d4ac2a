# A pending close joined two trips, and cleared a shown fault

Found by `fuzz`, with seed 320017653 and `sense_ms` 196. A recloser tripped, and 121 ms later its breaker tripped on a fault between the two.
The leader released a close of the recloser before it knew of the second trip. For 154 ms, the second fault's segment was `clear`.

**Cause.** Until its report is final, an open switch with a pending close counts as possibly closed. The estimate then took the two losses
of the recloser, one on each side, for one loss at a switch that stayed closed. The second had no sag, which seemed to rule out a fault,
and the recloser's trip was counted once on each side, which explained both entries.

**Fix.** Such a switch joins two losses only if it showed a dead side just before both, as it must have if the close energized one.
Otherwise its loss is unmatched until the report is final.

**Cost.** That verdict can wait for one more status.

**Tests.** `TestRegressions/pending-close-joins-two-trips`, which is `seed-320017653` with a seed that still failed.
