# Pages of the history waited for it in their slots

Found by a tester (a model) on real processes. After the majority was lost during a write, the survivor refused 21% of the pages of 60 clients. This was a regression of [another fix](small-event-pages-exhaust-memory.md).

**Cause.** A call took one of 8 slots, and then waited 1 s for the history to reach the state's version.

**Fix.** The wait precedes the slot. Streams no longer read the history under an encoder's slot either, since a hung disk would block other answers.

**Test.** `TestStreamBuildsItsMessageUnderABatchSlot` and `TestEventPageTakesNoSlotBeforeItsView` in `internal/server`.
