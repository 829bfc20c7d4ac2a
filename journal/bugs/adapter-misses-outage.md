# The adapter missed an outage, and kept its history

Found by a tester (a model), on the real programs. A later fault then stranded a healthy segment.

**Cause.** There were three ways. A repeated read kept its sequence number, so the confirmation of the first response discarded the events of the second. A voltage that fell only between its thresholds left no event. And, by reading, the filter of repeated events dropped each later outage of a device whose clock stood still.

**Fix.** The master drops the response to a repeated read, and to the first two of a process, and confirms nothing of it. A voltage that is undetermined when the lease ends also ends the history. The filter is emptied by each poll with no event.

**Cost.** One more poll after a timeout.

**Test.** `TestRepeatedReadConfirmsNoUnseenEvent`, `TestPossibleGapInTheHistoryBeginsANewCabinet` and `TestStoppedDeviceClockHidesNoOutage`.
