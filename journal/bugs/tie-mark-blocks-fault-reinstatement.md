# An early closed mark of a tie kept a late open mark from reinstating a fault

Found by a tester (a model) on real processes. A faulted lateral was disconnected with no mark, and so counted as live. Its tie was marked closed before that open was marked, and automation could then close onto the fault.

**Cause.** A fault was reinstated only in a dead segment, and the tie's mark kept this one live.

**Fix.** It is also reinstated beside the opened switch if the remaining supply rests on a closed mark or a manual tie.

**Cost.** A lateral whose fault was temporary needs a repair report in that case.

**Test.** `TestOpenMarkAfterATieMarkReinstatesAFault` in `internal/supervisor/execute`.
