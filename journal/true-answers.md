# A check of what operators are told

**Problem.** The auditor checks switching, and the truth monitor the estimate. Nothing compared the report, the alarms or a write's effects with the plant, so testers (models) found each false one by hand.

**Design.** All three derive from the committed log: the effects are in the receipts, and the history and the alarms are functions of the entries. So the simulation only records the log, and
`internal/check/answers` replays it afterwards through the product's own code. A test can then doctor the log or the trace, with no planted defect in the product.

| option | outcome |
| --- | --- |
| A `history.Recorder` with its Pebble store on one replica, as the history's storm test has | Not used: that replica may be down or restored from a snapshot, which leaves a gap. |
| A survey of the alarms after each step of the leader | Not built: it would show uncommitted state, which no console does. |
| A replay in memory after the run | Chosen. It took 10 s beside 737 s of simulation and audit for 800 seeds. |

A survey after each change cost 28 s beside 49 s in a storm of four hours, so a run has at most 1,000.

**What it found.** 54 of the first 800 seeds failed, half of them default and half `--ordinary --practices`, and 56 of 864 regression cases.
The [bugs](bugs/false-answers-found-by-fuzz.md) were a minority. The rest were statements that no input could have made true:

- A crew's close with no mark, or two faults at once, put a fault where there is none. The estimator has its own checks for what it must conclude.
- An open mark that precedes its move lists the segment as dead until a sensor answers.
- The trace has no record of a voltage collapse, which a DNP3 device reports as a loss.
- The trace's own report missed the supply that passes through the bus of a lost source. That was fixed.

Each of those became an exemption that only the scenario and the trace decide. After them, 10 of 1,728 runs of the regression cases failed, seven by an error of the check with two faults in one section.
Those cases were shrunk to the limits of what reports can show, and any change of timing moves them, so they do not fail for a wrong answer unless they are named for one.

At `31fcfeef`, 5 of 990 new seeds failed, a third each default, `--ordinary --practices` and with `--devices dnp3` too. Three were errors of the check, and two are real: `dnp3-trip-invents-blown-fuse` and an [open lead](open-leads.md).

## The report of `ice-days`

The goal was customer-minutes within 1% of the trace. It is missed. With `--mode simulate --runs 1 --seed 1`:

| run | the report lacks | repaired trunk faults unlisted | wrong answers |
| --- | --- | --- | --- |
| The full storm, before the fix for a repeated report | 14.8% | 0 | 13, in the [open leads](open-leads.md) |
| `--feeders 16 --duration 4h`, before the two fixes of the search for a fuse | 16.3% | 0 | 0 |
| The same, after them | 14.3% | 0 | 0 |
| The same, with a crew that marks each blown fuse open before it replaces it (not committed) | 1.9% | 0 | 0 |

With most of the later fixes of lateral incidents, the full storm lacks 14.6% and has two wrong answers. The short form lacks 16.6%, 13.2%, 9.5% and 2.1% under the seeds 1 to 4.

Nearly all of the loss lies behind fuses that a temporary fault has blown. The simulated crew replaces such a fuse with a closed mark and a report of no fault, which is also what an intact fuse gets. Taking that pair for a
blown fuse would invent interruptions at each inspection, so the report only gives the number of searches with no known fuse. The workload was left as it is.
In the rest that was traced, two fuses of one zone were open at once, and the drop in load gave each the other's time, or a search did not include its fuse.

**Not covered.** The leader's own causes and next actions, the alarms on the radio, batteries, overloads and replicas, and a segment behind a manual switch that has moved.
The last is most of a storm's laterals, which only `report_error_percent` covers.
