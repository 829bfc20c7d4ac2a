# A mark that followed its move printed false effects

Found by a tester (a model). Every ordinary close by hand got a warning about an unknown supply. One onto a tagged fault, which had tripped the feeder, got "energizes
none".

**Cause.** `PredictMark` predicted a future move from a state that already showed its consequences.

**Fix.** If the far side is already live, the check takes it as interrupted and picked up again, as for a transfer, so only a real limit gives a warning. Faults, tags and
holds are also named when both sides are dead.

**Cost.** None.

**Test.** `TestMarkAfterACloseByHandHasItsTrueEffects` in `internal/supervisor/execute`.
