# An early closed mark erased a fault before a silent sectionalizer

Found by a tester (a model) on real processes. A faulted lateral with a silent sectionalizer left the outages some time after an early closed mark, and automation could close onto it.

**Cause.** After compaction, the sectionalizer's record from before the fault counted as a supply of the segment behind it, and as proof of the marked close.

**Fix.** Only a switch in contact proves a marked close. The rule that keeps a fault across a mark covers every joined segment with no such switch, and their old records supply no suspect.

**Cost.** After a real close, those segments stay listed until the controller or a repair is reported.

**Test.** `TestClosedMarkKeepsAFaultBeforeASilentSectionalizer` in `internal/supervisor/execute`.
