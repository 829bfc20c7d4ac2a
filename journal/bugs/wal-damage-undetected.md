# A damaged or missing write-ahead log passed for an intact store

Found by a tester (a model) on real processes. One flipped bit in the last block of a follower's write-ahead log, or the file's removal, lost five acknowledged writes with no `corrupt_store`.

**Cause.** Pebble 2.1.7 looks for evidence of corruption only in later blocks, and does not record which write-ahead log must exist.

**Fix.** Before Pebble opens the store, `checkNewestWAL` walks the newest log. Each record is synced before the next is written, so a valid record after damage proves a loss.
A marker file names the newest log. Both checks also apply to an offline backup. An unreadable tail, or a log of zeros, is kept as a possibly old disk, which the [witness quorum](known-old-disk-loses-write.md) covers.

Checked against Pebble's source:

- The synced offset in each chunk cannot serve: the writer leaves full blocks out of it.
- `Open` may delete a replayed log before it creates the next, so the marker is removed first.
- `WALCreated` follows the sync of the directory, also for a recycled file, so the marker never names a log that a power loss can remove.

**Cost.** One more read of the log at a start. A store of an earlier release has no marker until its first start.

**Tests.** `TestMissingWALIsCorruption`, `TestOnlyTheLastRecordOfAWALCanBeTorn`. `TestPowerLossKeepsEverySavedUpdate` shows that a torn write is never taken for damage.
