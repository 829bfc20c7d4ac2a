# The estimate cleared a shown fault, or excluded an open

Found by `fenmark fuzz`. No wrong move followed in these seeds.

**Cause.** The events that compaction left could clear a zone. Two rules on positions trusted an indicator that had missed, or flagged falsely.

**Fix.** A finding is frozen if the remaining events alone would revise it. Any unreported entry may start local isolation, and any earlier passage of the trip may have blown a fuse.

**Cost.** More positions are unknown until their reports arrive.

**Test.** The regression cases `seed-20532666`, `seed-81491808`, `seed-81589114`, `seed-930016601` and `seed-930048565`.
