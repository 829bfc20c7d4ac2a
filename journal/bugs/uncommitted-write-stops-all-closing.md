# A write that never committed stopped all closing

Found by a tester (a model) on real processes, with every disk intact. It came from the first fix of [the discarded last write](returning-last-write-discarded.md).

**Cause.** That fix took any write beyond the stored commit index for a lost one, after any election by a restarted bare majority. A power loss during a write leaves exactly that.

**Fix.** Only a write that is known to have committed is a conflict, and a replica now stores its commit index within 500 ms. That precedes the answer that a write is in effect, which takes 1.5 s.
So "no write is discarded without a conflict" has one exception: a write that was not acknowledged, whose holders all restarted within 500 ms. Their disks are those of a write that never committed.

**Cost.** One more sync after the last entry of a burst, so two every 5 s when idle.

**Test.** `TestWriteThatNeverCommittedStopsNothing`.
