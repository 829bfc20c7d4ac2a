# Below an early open mark, an open in a dead time held nothing

**Found by** a tester (a model), on real processes. A manual switch was marked open and had not moved. A crew opened and marked another below it in a dead time, and on 12 of 58 feeders the tie then supplied what they had cut off. That breaks promise 8. `ec8eac45` does the same.

**Cause.** `holdCutOffSegments` sought the side that may regain supply along recorded positions, and took the unproved mark as open.

**Fix.** That path may cross a manual switch that may conduct. A first version crossed ties in doubt too, and held the supply side of a mark after a restart (`open-mark-beside-doubted-tie-holds-supply-side`). If only such paths exist, on both sides, both are held. The case failed 4 of 16 seeds before, and none after.

**Cost.** A release in that last case.

**Test.** The case `early-open-mark-voids-hold-in-dead-time`, whose seed 3 fails without the fix.
