# An interruption across the end of a period counted in none

Found by a tester (a model). It was `ongoing` in the first period and carried in the second.

**Cause.** The row was cut before it was classified. One that began exactly at the boundary counted twice.

**Fix.** The class comes from the whole length, as far as it is known, and a period excludes its end.

**Cost.** None. The worked example expected the wrong class for an interruption that had ended, so that one is now open.

**Test.** `TestAdjacentPeriodsAddUp` in `internal/report`.
