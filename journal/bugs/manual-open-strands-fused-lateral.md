# An open by hand left a healthy fused lateral unproved

Found by a tester (a model) on real processes, with no line tests. After a manual switch was opened and its hold released, the segment behind it stayed dead, joined to an `unproved` lateral.

**Cause.** The lateral has no sensor, and inherits its neighbour's loss. A closed switch had sensed that loss with no sag, but only a segment's own switches counted for that proof.

**Fix.** A loss that a segment with no sensor inherits is clear if the observed one had no sag, and the controllers of its section have recorded that time and no passage.
A first version omitted the last condition, and the regression case `fuse-blows-just-before-operator-open` refuted it.

**Cost.** If the switch is marked after the loss is logged, but before those controllers have reported, the lateral stays unproved.

**Test.** `TestMarkedOpenStrandsNoFusedLateralAtALaterFault` in `internal/supervisor/execute`.
