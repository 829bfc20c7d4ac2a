# A report of no fault ended the hold of a pulled fuse

Found by `fuzz --ordinary --practices`, in seed 46000315. A crew pulled a candidate fuse in a dead zone, and marked it open, and then closed 7 s before its close. A report of no fault ended the lateral's hold.

**Cause.** A closed mark stood in for the release, although it can precede its close by any time, and nothing showed that a fault had opened that fuse.

**Fix.** Only a report of a found fault ends such a hold. Otherwise it lasts until its release, or the lateral's supply.

**Cost.** If the trunk is dead at that report, its pickup waits for one more write, `outages release-hold`.

**Tests.** The case `report-ends-hold-of-pulled-fuse`. `TestClosedMarkOfCandidateBlocksPickupInBothHistories` had expected the pickup with no release, and now requires the wait and then the pickup.
