# One flipped bit in a table's footer panicked the replica

Found by a tester (a model) on real processes. The log panicked at every start, and the history stayed unavailable.

**Cause.** No checksum covers the version of a table of Pebble's format 5. As version 4, its intact columnar blocks were parsed as rows.

**Fix.** Both databases have always written version 5, so their file system refuses a table with any other as corrupt. Pebble's format 6 has a checksum, but it would not cover existing tables, and the history cannot use the write-ahead log that comes with it.

**Cost.** One read of 4 bytes for each table that is opened. A change of `FormatMajorVersion` must change that constant too, or every store test fails.

**Test.** `TestDamagedTableVersionIsCorruption` in `internal/replication/diskstore`, and `TestDamagedTableVersionSetsTheDatabaseAside` in `internal/history`.
