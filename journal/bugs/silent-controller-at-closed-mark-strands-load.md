# A controller that is silent at a closed mark strands load

Found by a tester (a model). A lateral was opened for planned work, and a radio was down at its closed mark. After a later fault elsewhere, it stayed dead as `unproved`.

**Cause.** The fix of `closed-mark-clears-outage-behind-silent-indicator` counted every silent controller, even one whose record covered the open.

**Fix.** `hasSilentIndicator` requires a record that ends before the open mark. A replaced fuse may blow again during the silence, so a late passage between its two marks is now a possible trip.

**Test.** `TestSilenceAfterAnOpenMarkLeavesNoVerdict` and `TestLatePassageListsAPossibleTripAfterMarks` in `internal/supervisor/execute`.
