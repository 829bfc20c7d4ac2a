# A change of a switch's equipment cleared a fault

**Found by** a tester (a model), on real processes, in both directions.

**How it showed.** After an indicator was added to the model, the next count read the old event with no flag as proof that no current had passed, and a tie closed onto the fault.
And a device that reported having no indicator was still judged by the model, so the segment behind it was cleared, and stayed so after the model was corrected.

**Cause.** The count rule read every event by the present model. Only a reshaped segment ended its counts.

**Fix.** A change of `indicator`, `latched_flags`, `fuse_saving` or of whether a switch trips ends the counts of the dead area beside it, and imposes their verdicts.
One that makes the switch weaker also restricts the dead segments that it bounds, with a note. The count rule also applies the limitations that a device has reported.

**Cost.** Such a change is refused while a segment of that area is unproved or awaits reports, as a reshaping one is.

**Tests.** `TestAddedIndicatorClearsNoEarlierFault`, `TestMissingIndicatorClearsNothingBehindIt`.
