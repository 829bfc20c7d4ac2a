# False answers that the new check found

Found by the [check of answers](../true-answers.md), in `fuzz` and in `ice-days`. None of the fixes costs a restoration any time.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One open mark began an incident for each segment behind it. | A segment shared a neighbour's incident only through a reported loss. | One with no reported loss takes the incident that a joined one has just got. | `TestOpenMarkBeforeAnyReportIsOneIncident` |
| Each part of a suspect zone had the alarm "Fault in". | Isolating opens divide the zone, and each part was described alone. | It says "Possible fault" while another part has the same incident. | `TestEachPartOfASuspectZoneIsOnlyAPossibleFault` |
| After the repair of one such part, the other had the alarm "Fault in" (seed 82001604). | Only dead parts counted. | So does a restored part whose repair report followed the outage. | `TestLastPartOfASuspectZoneStaysAPossibleFaultAfterTheRepair` |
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

## `silent-sensor-lengthens-unsensed-outage`

A suspect with no sensor stays logged as dead after a reclose until all its joined sensors have shown a lasting supply. With one of them silent, its 1.2 s were reported as 10.4 s.
In `ice-days`, a late report located the fault there after the supply had returned, which added an outage of 4.5 s that never happened.

**Fix.** Once such a segment is live, its outage ends with that of its joined sensors, or is withdrawn if it began later. `TestSilentSensorDoesNotLengthenAnUnsensedOutage` shows the first.
The second has no test of its own: `bench ice-days --mode simulate --runs 1 --seed 1 --feeders 16 --duration 4h` had five wrong answers, and has none.

**Still open, as `silent-sensor-names-unsensed-fault`.** The corrected outage keeps the fault of the one that it replaces, so the report names that segment although the reclose held.
A rule by duration would drop the fault of a real repair behind a silent radio. The correction needs a field of its own, in the log and in the stored events. The case `answer-silent-sensor-lengthens-unsensed-outage` is expected to fail.

## Open: `late-records-skip-marked-lateral`

In seed 2 of the short `ice-days`, a substation's radio was down for 100 minutes. Two laterals were marked open and closed meanwhile. They lack the trunk's interruptions of that time, and their own begin at the marks, not at the passages.
A correction reaches only the laterals whose last logged outage is that of their anchor. The log keeps one interruption for each segment, and a withdrawal names none, so a further correction could count time twice or withdraw the wrong one.
A fix needs withdrawals that name their outage, which changes the stored events. It was not built. `TestLateRecordCorrectsAMarkedLateral` is expected to fail.

The third wrong answer of that run, "Fault in f3-b10", is the check's error: that zone's indicator had flagged falsely since the start, and the exemption lasts ten minutes.

**Cost.** The fixes here change answers, and no switching. Their cost in time was not measured apart.
