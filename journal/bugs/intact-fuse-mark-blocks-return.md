# The mark of an intact fuse blocks a return to normal, and nothing says why

Found by a tester (a model) on real processes. An inspected `possible_trip` fuse was marked closed, as advised. A later return through a switch with no line test stayed pending, and no alarm or list named the lateral.

**Cause.** The mark leaves the lateral `unproved`, since it [may be early](early-fuse-mark-erases-possible-trip.md). Only dead segments had their verdicts shown.

**Fix.** The alarm `unproved` and the effects of a return name each such segment, and advise the repair report that ends it.

**Cost.** The return still waits for that report. The other fuse's open mark cannot replace it: the crew may have pulled that fuse intact, or both may have blown.

**Tests.** `TestReturnNamesAnUnprovedLateralUntilItsRepairReport` in `internal/supervisor/execute`, and `TestLiveUnprovedSegmentHasAnAlarmUntilItIsSensedOrRepaired` in `internal/console`.
