# Earlier events left healthy zones unproved

**Found by** a tester (a model) on real processes, and the last row by `fenmark fuzz`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A fault soon after other trips left a zone with a manual switch unproved, on about a fifth of the feeders. | A record overflowed in the middle of a sequence, and kept 12 events. Two segments match their shots by counting from a shared lasting supply, which was gone. | A shortened record keeps the events from that supply on, up to its limit. | `TestShortenedRecordLeavesAZoneWithAManualSwitchClear` |
| A return to normal opened its tie, and had its close refused. | A lateral with no sensor proves no time when it is cleared beside a lost source. That old loss was judged again at its next outage, with no events left. | A loss that a logged lasting supply had ended before the segment's own outage is settled. | `TestEarlierLossesLeaveATiedLateralClear` |
| A live lateral with a manual tie stayed listed after a closed mark of its fuse. | The trunk's passed test ended a failed test only for ordinary laterals. | It does so behind any unmarked fuse that no incident names. | `TestPassedTestOfTheTrunkEndsTheFailedTestOfATiedLateral` |
| A model change made a clear, dead segment unproved. | A new term doubts each segment near an old supply, and counts again. The change had dropped the events for that count. | The change logs a present proof for each dead segment that nothing doubts. | regression case `model-change-doubts-old-supply` |

**Cost.** A record can stay at 31 events during a sequence, where it fell to 12.
