# A close just after a trip ended a hold with no supply

Found by `fuzz --ordinary --practices --devices dnp3`, seeds 56000296 and 56000330. A tie then energized what a person had de-energized.

**Cause.** A switch closes onto a held segment a few milliseconds after its other side has lost supply. The adapter cannot order the two, and records a brief supply, as for a close onto a bolted fault.
That is the safe reading for faults, but a supply also ends a hold.

**Fix.** A supply with no duration that comes with the switch's own close, and with no fault current, ends no hold.

**Cost.** If that supply was real, and no other switch sensed it, the segment waits for a release.

**Test.** The case of the same name.
