# An early open mark let one exit balance two entries, and a breaker closed onto the fault

Found by `fuzz`, in seed 82002307 of `--ordinary --practices`. A recloser with no controller is marked open while it is closed. It trips for one fault, and the breaker 42 ms later for a second in the first segment.
That segment counted as clear, although the breaker had flagged twice and its exit once.

**Cause.** If no protection lies beyond an exit, that exit belongs to the loss's own trip, and proves the segment whatever the counts. The search for protection ended at the open mark.

**Fix.** An unproved open mark counts as protection, as a fused lateral does. The counts must then balance.

**Cost.** While such a mark is unproved, a zone upstream whose entry has no indicator can need a line test, as on every feeder with fuses.

**Test.** `TestExitTowardAnUnprovedOpenMarkBalancesOnlyOneEntry`.
