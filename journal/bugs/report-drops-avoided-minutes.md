# Avoided minutes after the end of a period counted in none

Found by a tester (a model). Only the name of the find remains; the test reproduces it.

**Cause.** They were cut at the period's end, and the next period ignored an interruption that had ended.

**Fix.** The baseline is computed from all interruptions, and a period counts the part that lies in it.

**Cost.** The CSV can have a row for an interruption that ended up to an hour before the period.

**Test.** `TestAdjacentPeriodsAddUp` in `internal/report`.
