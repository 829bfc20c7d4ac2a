# An early open mark let one exit balance two entries, and a breaker closed onto the fault

Found by `fuzz`, in seed 82002307 of `--ordinary --practices`. A recloser with no controller is marked open while it is closed. It trips for one fault, and the breaker 42 ms later for a second in the first segment.
That segment counted as clear, although the breaker had flagged twice and its exit once.

**Cause.** If no protection lies beyond an exit, that exit belongs to the loss's own trip, and proves the segment whatever the counts. The search for protection ended at the open mark.

**Fix.** The search continues beyond an unproved open mark. If protection lies there, the counts must balance.
The first fix counted every such mark as protection. A tester (a model) showed that it stranded the first zone of a feeder with no fuse, whose breaker has no indicator.

**Cost.** While a mark with protection beyond it is unproved, a zone upstream whose entry has no indicator can need a line test, as on every feeder with fuses.

**Test.** `TestExitTowardAnUnprovedOpenMarkBalancesOnlyOneEntry` and `TestUnprovedOpenMarkWithNoProtectionBeyondItStrandsNoZone`.
