# A damaged snapshot kept a replica silent for 16 s for each megabyte

A tester (a model) saw it once, with a snapshot of 0.9 MB.

**Cause.** When a block fails its checksum, Pebble flips each bit of its first 40 KiB and computes the checksum of the whole block again. A snapshot is one block, so the time grows with its size.

**Fix.** The stores' file system verifies each read of 32 KiB or more from a table first, and fails it as corrupt. Splitting the snapshot would have changed the format, and left large entries.

**Cost.** A second checksum of each large block. The check relies on Pebble's reading of one block at a time, which the test of an intact snapshot covers.

**Test.** `TestDamagedSnapshotIsFoundWithoutASearchForTheBit` in `internal/replication/diskstore`.
