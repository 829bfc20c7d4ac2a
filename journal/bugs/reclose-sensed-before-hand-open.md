# An open by hand held nothing if the reclose was sensed first

**Found by** a reviewer (a model), in about 2 of 1,000 simulated opens by hand with `sense_ms` of 1,000 or more. A crew opened a switch in a dead time, and a tie then supplied what it had cut off. That breaks promise 8. `4c1726a6` does the same.

**Cause.** The switch sensed the voltage of the reclose before its own position. Only an open with no voltage on either side had its cut-off side held.

**Fix.** So does one that had none within a sensing time before. Counting every open with one dead side held healthy load in two regression cases, and was dropped.

**Cost.** None was seen.

**Test.** The case `reclose-sensed-before-hand-open`, whose seed 11193 fails without the fix.

**Open.** In 1 of 2,000 such opens, the switch senses its position before the trip's loss. The first segment behind it is held, and the next is ascribed to the trip. No fix was tried. The case `slow-sensor-orders-hand-open-before-trip` is expected to fail.
