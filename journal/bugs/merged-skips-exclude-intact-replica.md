# After 65 restarts within a bare majority, the third replica could not rejoin

Found by a tester (a model) on real processes.

**Cause.** The log keeps 64 skips of terms. Beyond that it merged the two oldest, so the intact entries between them counted as lost.

**Fix.** It forgets one skip instead: the one that follows the fewest entries. A crash loop therefore does not displace the recovery before it.

**Cost.** An unacknowledged write that was lost at the forgotten skip, and compacted since, raises no conflict when it turns up.

**Test.** `TestIntactReplicaRejoinsAfterACrashLoopOfTheOthers`.
