# The next action of a supplied segment changed nothing

Found by a tester (a model). A segment with no sensor, behind a manual switch that was closed in an outage, stayed listed as `position_unknown` after its supply. Its next action was a mark that it already had.

**Cause.** Only a repair report ends that entry, and the advice fell back to a fixed text.

**Fix.** For a listed segment that closed switches join to a source, the next action is a check of those switches and then the repair report.

**Test.** `TestNextActionEndsTheListingOfASuppliedSegmentWithNoSensor`.
