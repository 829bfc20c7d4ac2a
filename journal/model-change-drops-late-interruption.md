# A model change removes an interruption that is reported late from the indices

Found by a tester (a model) on real processes.

**Steps.** Leave a fault unrepaired on one feeder. Cut the radio of a second feeder for 18 s, and fault its first segment, b1. After 10 s, apply a model that adds a customer on a third feeder.
When the radio has returned, run `report -o report.csv`.

**Seen.** The interruption of b1 begins at the model change, 10 s late. It is a continuation with no first part, so it counts in neither SAIFI nor MAIFI. The report names no gap.

**Likely cause.** `collector.addEarlierPart` cuts every interruption that spans the change, but only the segments that were logged as dead then have a `KIND_OUTAGE_REVISED` event for the earlier part.

**Open.** `TestLateInterruptionAcrossAModelChangeIsCounted`.
