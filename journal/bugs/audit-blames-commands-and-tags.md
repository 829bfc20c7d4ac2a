# The audit reported five kinds of violation that were none

Found by `fuzz --ordinary --practices`, and by a tester (a model).

| report | cause | change | test |
| --- | --- | --- | --- |
| A reclose overloads its feeder (31030458 and, with `--devices dnp3`, 31131212 at `ec42ee67`), or a later step a source (31031496). | The overload was the cold load of a reclose in the normal state. A command on another feeder of the source, or a close by hand, had enabled the check. | Until a command has changed that feeder, only the shared limits count. A close by hand enables no check. | `TestRecloseIsBlamedOnlyForLoadThatACommandAdded` |
| A block outlasts its tag. | A plan had taken the block over with no gap. | A move that needs a block restarts the 10 s. | `TestPlanMayTakeOverTheBlockOfATag` |
| An operator's close energizes a live-line tag, or breaks a mode. | Its travel ended over 10 s after the request, so it counted as automatic. | The start of the move counts. | `TestSlowCloseOfAnOperatorIsNotAutomatic` |
| A recloser could energize a tag that was confirmed 0.15 s after a close by hand (42001151 at `4c09f4e0`). | The exemption undid the unreported close, but not the sequence that it had started. | A recloser that has a source only through that close does not count. | `TestUnreportedCloseByHandExemptsTheSequenceThatItStarts` |
| A dead close energizes a fault after a close by hand in its travel (41400472 at `7d5d3ccf`). | The exemption undid that close, and still took the dead close as supplied. | It energizes nothing if only undone moves supply it. | `TestCloseByHandDuringADeadCloseIsExempt` |
