# Every release of a tag raised a false `reclosing_left_blocked`

Found by a tester (a model). For up to 1 s, each recloser that had just been unblocked had an alarm that asked for a crew.

**Cause.** The alarm combined the present log, which had dropped the block, with a sample of the statuses from before the unblock.

**Fix.** A sample notes whether the log held the block at that time.

**Limit.** A replica whose statuses lag its log, as near a failure, can still show the alarm briefly.

**Cost.** None is known.

**Test.** `TestSampleFromBeforeAnUnblockRaisesNoAlarm` in `internal/console`.
