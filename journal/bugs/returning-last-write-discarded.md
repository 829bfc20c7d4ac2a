# A returning replica discarded a lost write with no conflict

Found by a tester (a model) on real processes. The only copy of a lost `closing stop` was overwritten, and a tie closed.

**Cause.** A commit index was stored only with the next entry. After a restart, the last write looked uncommitted.

**Fix.** An acknowledged write is [no longer lost](known-old-disk-loses-write.md). For one that was only reported as in effect, the commit index is stored within 500 ms, so the replica keeps its log and closing stops.
Counting every uncommitted write as a conflict [stopped closing with all disks intact](uncommitted-write-stops-all-closing.md), and was undone.

**Cost.** One more sync after the last entry of a burst.

**Tests.** `TestLostUnacknowledgedWriteStopsClosingOnce` on real processes, and `TestDiscardOfUnacknowledgedWriteStopsClosingOnce`.
