# A model change placed faults in healthy segments

Found by a tester (a model). A lateral was added beside an isolated fault while closing was stopped.

**Cause.** The change dropped some switches' events, and kept no clear verdict.

**Fix.** The entry that drops events first logs a finding for each segment whose verdict rests on them, clear ones included.
A change that would drop events is refused while a report that may change a verdict is missing.

**Cost.** Such a change waits for that report, or for a repair.

**Test.** `TestNewLateralKeepsALocatedFaultAndAddsNoOther` in `supervisor/execute`. `fuzz` draws `model-edits`.
