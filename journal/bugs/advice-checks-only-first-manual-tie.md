# The next action checked only the first manual tie

Found by a tester (a model). With two manual ties, of which the second had the headroom, the advice was to wait for the repair.

**Cause.** `explainBoundary` chose a switch before any check.

**Fix.** `selectSupply` takes the first whose close would be advised.

**Cost.** One check for each manual tie of the region.

**Test.** `TestAdviceFindsTheManualTieThatPasses` in `internal/supervisor/execute`.
