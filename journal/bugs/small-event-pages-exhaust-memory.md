# Short pages of the history exhausted a replica's memory

Found by a tester (a model) on real processes. One viewer repeated `ListEvents` for 256 long events on 2,000 connections. The leader passed 2 GiB, and was replaced.

**Cause.** Only longer pages took a slot. Every other call decoded its page at once, and kept it while it waited for an encoder.

**Fix.** Short pages have 8 slots of their own. `WatchEvents` had the same mistake, and now reads each batch under one of 8 more. A page that waits 5 s is refused as `STALE`.

**Test.** `TestFewFeedersAndEventPagesAreBuiltAtATime` and `TestStreamBuildsItsMessageUnderABatchSlot` in `internal/server`.
