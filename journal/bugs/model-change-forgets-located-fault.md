# A model change forgot a fault behind a manual switch

Found by a tester (a model). A line test then met it.

**Cause.** Only the segments beside a switch that lost its events kept their condition.

**Fix.** The entry that drops events first logs a finding for each segment whose verdict rests on them, clear ones included. That covers the segments beyond the changed feeders' ties, as `fuzz` showed to be necessary.

**Cost.** None.

**Test.** `TestNewLateralKeepsALocatedFaultAndAddsNoOther` and `TestNewLateralKeepsAFaultBeyondATie` in `supervisor/execute`. `fuzz` draws `model-edits`.
