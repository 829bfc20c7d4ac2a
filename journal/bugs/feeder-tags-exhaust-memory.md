# Views of a feeder with many tags exhausted a replica's memory

Found by a tester (a model) on real processes. 200 viewers polled `GetFeeder` for a feeder with 50,000 tags. The leader passed 2 GiB.

**Cause.** The call took no slot, and its cache lasts 100 ms. The calls that waited for an encoder kept many different messages.

**Fix.** `GetFeeder` has 16 slots of its own. A call that waits 5 s is refused as `STALE`.

**Test.** `TestFewFeedersAndEventPagesAreBuiltAtATime` in `internal/server`.
