# Lowering a dead segment's `kw` lowered its measured load

Seen by a tester (a model). A pickup would then have been checked with less power than the segment had drawn.

**Cause.** The measured scale is relative to the nominal load, and a model change adjusted it only for a rise.

**Fix.** A dead segment keeps its measured power when its nominal load falls. A live one is measured again.

**Cost.** If the load has really been removed, the figure lasts until a new forecast discards it. A nominal load of 0 keeps no measurement, and a split or merged segment keeps the scale.

**Test.** `TestLowerNominalLoadKeepsTheMeasuredPowerOfADeadSegment` in `internal/supervisor/modelchange`.
