# `mark closed` hid a fuse that had blown again

Found by a tester (a model). The lateral stayed dead with no alarm.

**Cause.** A fuse that counted as open was no candidate for a passage.

**Fix.** It is now. The mark that closes it leaves its `possible_trip` alarm standing, and only a further mark ends that.

**Cost.** None.

**Test.** `TestMarkClosedDoesNotHideASecondTripOfAFuse` in `supervisor/execute`.
