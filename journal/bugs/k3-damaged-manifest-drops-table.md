# One damaged bit could drop the newest table of the log

Found by an independent check (a model), which flipped bits in a stopped store.

**Cause.** Pebble takes damage in the last record of its manifest for a torn write. If nothing was written after that table, the store is a consistent earlier state.

**Fix.** Such a store still opens, as an old disk. One old disk [no longer loses an acknowledged write](known-old-disk-loses-write.md), and the replica gets the entries back from its peers.
Damage that a valid record follows is [a known loss](wal-damage-undetected.md).

**What no fix covers.** A restore leaves a gap in the history, since the events after the backup are gone. Lists and reports name it.

**Test.** `TestAcknowledgedWritesSurviveOneBadDisk` has the old disk.
