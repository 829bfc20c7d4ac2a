# Queries were refused while only a diverged replica reached the field

Found by `fenmark fuzz` (seed 26302727). After an unproved election, both members lost the field, and the third replica had diverged.
The [skip of terms](k14-version-falls-after-two-recoveries.md) could be secured neither by every replica nor by witnesses.

**Cause.** With one substation, the leader used no routes through followers, on the assumption that a handover covers every failure. A diverged replica cannot take one.
The leader also tried only the replica with the best link, so it passed over another whose link had returned, for 5 s.

**Fix.** Routes apply to any number of substations, and the handover goes to any replica with a clearly better link. A diverged follower only seals and sends the leader's messages, so its log plays no part.

**Cost.** A single silent substation is probed, with at most 8% of its collector, as several already were.

**Test.** `TestRegressions/only-diverged-replica-reaches-field` in `internal/check/fuzz`. It failed 2 of 202 runs, and now none of 302.
