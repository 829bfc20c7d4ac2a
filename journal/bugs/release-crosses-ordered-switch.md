# A release crossed the open switch of an order

Found by a tester (a model), on real processes. A crew isolated a section between two manual switches under an order. The release of the far side freed that section too, and automation supplied it after the completion.

**Cause.** The release walked the recorded positions, in which a switch is closed until its mark.

**Fix.** It stops at a switch that has an unmarked step, unless a controller in contact reports that switch. The first fix asked `IsSilent`, which is false for every controller just after an election. It now asks `MayBeSilent`.

**Cost.** If the crew has not opened that switch, each side needs its own release.

**Test.** `TestReleaseStopsAtTheSwitchOfAnOrder` and `TestReleaseAfterAnElectionStopsAtTheUnheardSwitchOfAnOrder`.
