# A bare majority with one old disk lost a confirmed tag

Found by `fenmark fuzz` (seed 20460575, now a regression case). [The same bug on real processes](known-old-disk-loses-write.md) has the cause, the fix and its cost.

With the witness quorum alone, the seed still failed: its tag was no longer acknowledged, but its loss stopped all closing. It passes since
[only a write that is known to have committed is a conflict](uncommitted-write-stops-all-closing.md).
