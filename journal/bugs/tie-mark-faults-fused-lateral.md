# Marking a manual tie closed placed a fault in a healthy fused lateral

Found by a tester (a model) on real processes. After a located fault, the crew closed and marked the advised tie. A fused lateral of the faulted segment then became `faulted`, and outlasted the repair.

**Cause.** A mark may follow its close by any time, so the tie counted as a possible loop and supply at the trip. On that supply path, no indicator ruled out a trip of the fuse.

**Fix.** A marked switch that cannot trip was still open at a reported trip if its other side kept its voltage. Dropping a mark now also freezes the findings that it would change, and carries those of its whole section.

**Tests.** `TestMarkedTiePlacesNoFaultInAFusedLateral` in `internal/supervisor/execute`, and the regression cases `seed-200035923` and `seed-200050620`.
