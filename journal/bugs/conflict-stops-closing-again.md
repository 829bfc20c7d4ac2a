# A resolved conflict stopped closing again

Found by a tester (a model) on real processes. After `closing resume`, the next election of a replica that had seen the conflict stopped all closing. A model change did the same.

**Cause.** The conflict stayed in the replica's memory, while the note that it had been reported belonged to one leader.

**Fix.** The log records each lost position, and a recorded one stops nothing.

**Cost.** One position in the state for each lost term.

**Tests.** `TestLostUnacknowledgedWriteStopsClosingOnce` on real processes, and `TestDiscardOfUnacknowledgedWriteStopsClosingOnce`.
