# One flipped bit in a deleted entry ended a replica at every start

Found by a tester (a model) on real processes. The replica joined, and exited at its next write, in 8 of 8 starts.

**Cause.** `Open` reads the contents, which skips the entries that a snapshot has replaced. A compaction does read them, and its failure only failed the next `Save`.

**Fix.** That `Save` copies the contents to a new database, and sets the damaged one aside. A marker that made the next start discard the log would be simpler, but loses intact data.
A read that fails with `EIO` now counts as damage too, in the history as well, since it caused the same loop.

**Cost.** One write takes as long as a copy of the log. A crash between the two renames counts as an empty disk.

**Test.** `TestDamagedDeletedEntryLosesNothing` and `TestUnreadableTableIsCorruption` in `internal/replication/diskstore`.
