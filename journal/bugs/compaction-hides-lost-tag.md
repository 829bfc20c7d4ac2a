# A compaction hid the loss of a tag

Found by a tester (a model) on real processes. The witnesses of a lost tag returned after a compaction, raised no conflict, and the tagged segment was energized.

**Cause.** Below the snapshot, only a term that was too high counted as a contradiction. A lost entry's term is always lower.

**Fix.** Entries can be lost only where the log skips terms. The store and each snapshot keep those skips, which exclude a lost position however old it is.

**Cost.** Up to 64 skips in the store's header and in each append.

**Test.** `TestConflictOutlastsCompactionAndStopsClosingOnce`.
