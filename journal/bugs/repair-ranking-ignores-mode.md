# A repair was credited with load that its mode keeps dead

Found by a tester (a model). On a supply-only feeder, a repair ranked first with 400 customers, and none returned.

**Cause.** The ranking had its own list of what blocks a segment.

**Fix.** It uses the advisor's predicate, as `outages` does.

**Cost.** None.

**Test.** `TestRepairIsNotCreditedWithLoadThatItsModeKeepsDead` in `internal/console`.
