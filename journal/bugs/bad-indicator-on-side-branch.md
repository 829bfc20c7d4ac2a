# A bad indicator made its branch a suspect of every trip on the feeder

Found by `fenmark fuzz`, where marks were the most frequent cause of stranded load. An indicator is marked bad, and a fault on another branch is located. With no line test, the segment behind the marked switch stayed dead.

**Cause.** The zone that marks form was cleared only along the way of the fault current, and only after a single trip.

**Fix.** A mark adds no suspect to a zone that the current left as often as it entered, once every switch there that can report or trip has reported. That also covers a marked breaker that tripped.

**Why that is safe.** The verdict is never below that of the estimate which ignores the marks, and that one refuses every shown fault. Failed line tests, tags and holds are checked separately.
If the marked indicator misses the only fault, the current ends in the zone, and all of the zone stays suspect. A silent switch or a fuse in the zone disables the rule.
It reads only logged events and marks, so every leader reaches the same verdict.

**Cost.** A second fault in the same trip, behind a marked indicator that missed it, can be energized like any masked fault.

**Tests.** `TestLateralWithBadIndicatorIsRestoredIfCurrentLeftItsZone` and `TestLateralWithBadIndicatorStaysDeadIfCurrentEndedInItsZone` in `supervisor/execute`.
The regression cases `bad-indicator-on-side-branch`, `bad-indicator-beside-two-trips`, `bad-indicator-on-tripped-breaker`, `seed-7300082` and `seed-7300615`.
