# False answers that the new check found

Found by the [check of answers](../true-answers.md), in `fuzz` and in `ice-days`. None of the fixes costs a restoration any time.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One open mark began an incident for each segment behind it. | A segment shared a neighbour's incident only through a reported loss. | One with no reported loss takes the incident that a joined one has just got. | `TestOpenMarkBeforeAnyReportIsOneIncident` |
| Each part of a suspect zone had the alarm "Fault in". | Isolating opens divide the zone, and each part was described alone. | It says "Possible fault" while another part has the same incident. | `TestEachPartOfASuspectZoneIsOnlyAPossibleFault` |
| The report listed a patrolled, healthy segment as faulted. | Every repair report counted as a fault. | The record says whether anything placed a fault there. | `TestPatrolOfAHealthySegmentRecordsNoFault` |
| An interruption began 6 s early. | A paused controller echoed an old stamp, and a start could only move earlier. | A bound on the age moves it later too. | `TestStartOfAnOutageThatAPauseHasDatedEarlyIsCorrected` |
| A loss of a source with no leader was two incidents. | Outages that had ended were not moved to the source's incident. | A correction takes the incident of a loss, or of a present outage, with the same start. | `TestLossOfASourceThatEndsWithNoLeaderIsOneIncident` |
| A withdrawn outage kept its part before a change of the model. | Only its last part was withdrawn. | A part that nothing continues is dropped. | `TestCorrectionWithdrawsThePartBeforeAModelChange` |
| "Opening tie drops no customers", for 1,327. | The walk took a lost source for a supply. | An open counts only sources that are not lost. | `TestOpenOfTheTieThatBackfeedsALostSourceDropsItsLoad` |
| A report of no fault gave a live lateral an interruption of 8,636 s, and **ended the search for another blown fuse.** | The report showed that its fuse had cleared one incident, and was then applied to the one with the nearest load. | It applies only to an incident for which it shows that. | `TestPatrolOfAReplacedFuseEndsNoLaterSearch` |
| With two fuses blown in one zone, a second report on one lateral **ended the search for the other.** | An open mark counts in every search of its fuse, and each report explained one of them. | The report that explains one search takes that fuse out of the others. | `TestRepeatedReportOfOneFuseEndsNoSecondSearch` |
| A segment was listed as `no_path` beside a tie whose close admission kept refusing. | The refusal was shown for 5 s, and the pause before the next attempt lasted up to 16 s. | It is shown for the whole pause. | `TestRefusedTieIsNotCalledMissingDuringItsPause` |
| A backup tripped 2 ms after a pickup, and two of three segments kept the first fault's incident. | They reported before anything showed a trip, and only the last one was examined again. | Joined segments with the same loss move with it. | Seed 6 of `TestReportOfAStormEqualsThePlantsTrace` |

Over DNP3, an outage whose switches disagreed on its number got a new incident at each report. It now keeps its own. That has no test of its own.

## Open: `stopped-clock-misdates-interruption`

A report is dated by its age when the leader logs it. After a suspend of the replicas, only a lower bound on that age is known, which was up to 12 s short.
A new leader with another wall clock logs the step only once two cabinets have answered, and the report then moves the corrections of those first entries too.
A step forward waits up to 3 s to be told from a suspend, and is lost if the model changes meanwhile (default seed 5812308).
A correction would have to wait for a dated status, with a schedule that outlasts an election. That was not built. `TestSuspendOfTheReplicasShiftsNoInterruption` is expected to fail.

## Open: `silent-sensor-lengthens-unsensed-outage`

Its case, whose name begins with `answer-`, is expected to fail.

A segment with no sensor stays logged as dead after a reclose until the silent controller of its zone reports. It follows the corrections of the zone's first sensed segment, which has none, so its 1.2 s stay 10.4 s.
