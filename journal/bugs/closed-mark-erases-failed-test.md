# An early closed mark erased a failed line test

Found by a tester (a model) on real processes. A line test failed on a lateral with no sensor, and a crew opened its manual switch. An operator marked that switch closed before the crew closed it.
The lateral left the list of outages, and a tie with no line test later closed onto its fault.

**Cause.** The mark gave the lateral a derived supply, which left the failed set with no suspect. Only a located fault withheld that supply.

**Fix.** An unrepaired member of a failed or unanswered test, with no sensor, gets no supply through a closed mark.

**Cost.** After a real close it stays listed until its repair is reported.

**Test.** `TestEarlyClosedMarkKeepsAFailedTest` in `internal/supervisor/execute`.
