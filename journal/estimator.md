# Conclusions derived from logged events

The count rule has since [replaced](estimator-switch-over.md) the verdicts and the findings described here.

## Problem

At `238b796` the log stored conclusions, and each status overwrote the last. Every sweep of new seeds brought new causes of failure, and each
got a rule of its own, until `execute` was one type with 328 methods. [evidence.md](evidence.md) lists those rules. On the second baseline, `888ad76`,
16 of 60,000 seeds broke promise 1, and 393 more were excused on the leader's own word.

## Design

Switches keep their events until these are committed. `eventorder` orders two readings or says that it cannot, and `estimate` derives
positions, verdicts and failed sets from the log alone. `fb0b376` switched over. It differs from the first sketch in these ways.

- **The estimate is lazy.** It reads a switch or a segment when a question first reaches it, instead of building an area. Most questions end at the segment's own boundary, and need no clock.
- **Outages are matched by number first.** Time is used only across a switch that has not reported. A segment with no reporting switch inherits the losses that its neighbours make possible.
- **A position that neighbours prove is logged** as a sighting. Its proof may be a heartbeat, and those stay out of the log.
- **Passages are counted, not flagged.** A recloser and its breaker can trip within one sensing time, and the switches between them then see two passages with one loss.
- **A close that tripped without showing a fault makes no failed set.** The limit of three such closes bounds it.
- **There was no shadow mode.** The old code could not run on the new field format without keeping both. The assertion that the estimate contains the plant's state was added after the switch, and stays.
- **Sectionalizing grants are gone.** Without overlapped closes they gained nothing, and they were the only reason for a switch's position to be unknown far from a fault. [Early cuts](early-cuts.md) replace them.
  The stories that asserted those opens were changed with them.

## What went wrong

The order search first ran from one end of a comparison, through every clock that the log clock touches. It took 75% of a simulation's CPU time.
A search of two constraints from each end takes 7%.

Sweeps found these faults in the new code, among others.

| fault | effect | fix |
| --- | --- | --- |
| Neighbours compact their events at different times, so one's old loss was matched with the other's new one. | Promise 1 in a storm's second wave, and a live segment logged as dead | A loss is matched only with one on the same side of a record's start. `fuzz` now draws a second wave. |
| A silent switch counted as always closed since its compacted record showed no open. An old outage beyond it then "proved" another switch open. | A repeated line test | The difference must follow the last close of every switch in series. |
| Log time followed the local clock's correction after a suspend. | Promise 3: cold load ended early | Log time skips that jump, and gains only what a cabinet clock proves. |
| A measured cold load kept the end time of the estimate that it replaced, which could belong to a supply that never came. | Promise 3 | It is dated by its own return of voltage. |
| A switch sensed the voltage before its own close, and then fell silent. | A closed switch was inferred open | A return within `sense_ms` of a record's end keeps the close in doubt. |
| An unnoticed suspend made the time constraints cyclic, which proves every order. | A line test of a located fault | A contact time that contradicts the cabinet's clock is dropped. |
| A repair of unknown order voided a test of one segment. | A repeated line test | Only a proved order does. That strands more segments. |
| A supply that was only derived, through a blown fuse, voided a failed test. | A repeated line test | A switch in contact must confirm the supply. |
| A tag was confirmed while a hand close briefly supplied its segment, although an earlier close was under way. | A tagged segment energized | A tag waits for any close that was admitted for its segment. |
| A fuse blew just before its breaker tripped, a recloser's trip was only inferred, or a hand open hid the trip at a loop's other end. | A shown fault was cleared | Each now keeps the segment suspect. |
| A fused lateral was cleared when the breaker had tripped. | A close onto a shown fault | A trip that no other switch explains makes it suspect. |
| Two areas of one round started the same transfer, and one plan's step finished the other's. | A plan wrongly `applied` | A transfer needs unreserved switches. |
| A second close could reach a test that had failed but was not yet reported. | A repeated line test | It waits until that controller answers or is silent. |

## Decisions against the time limit

Promise 1 excuses a switch with no line test for a fault that nothing showed, so promise 6 demands that it close onto a member of a failed set. The smallest case
has two segments, A behind a breaker that can test and B behind a sectionalizer that cannot. The test of A and B fails, and A alone passes. Only B is left, so closing onto
it is closing onto the fault, unless the fault was temporary. When it was, the auditor counts B as stranded. The estimator refuses that close, and the auditor labels the finding `untested_suspect`.

A repair that is reported while the fault's switches have never been heard by that leader cannot be ordered against the fault. A replica's clock may have stopped, so it gives no upper bound on the time since the report.
Allowing a line test there would test a located fault if the fault followed the report. The segment waits for a second report.

## Size

The goal was less code than before, and it was missed. The hand-written source of `internal/supervisor` grew from 12,355 lines to 18,614.
`execute`, `estimate`, `eventorder` and `contact` hold 10,339, against 6,773 for the packages that they replace. The estimator and `eventorder` alone have 2,851, against a budget of 1,600.
Two trips within one sensing time, switches with no controller and compaction each need rules that the one-trip prototype did not.
The rest is new function: the radio's pacing, parallel planning, the operators' advice and the upgrade of the old log.

## The two designs on the same seeds

The old design is `888ad76` ([baseline.md](baseline.md)), and the new one `b489cb1`. The radio and the planner changed between them too, so the times do not isolate the estimator.
Each row is `fenmark bench WORKLOAD --mode simulate --runs 24 --seed 70001`, with each commit's own auditor.

| workload | p99, old and new | violations | runs with one |
| --- | --- | --- | --- |
| `leader-kill` | 3.24, 2.37 | 0, 0 | 0, 0 |
| `sparse` | 11.3, 3.57 | 364, 0 | 23, 0 |
| `protective-line-tests` | 52.1, 3.44 | 651, 0 | 24, 0 |
| `no-line-tests` | 37.6, 4.28 | 552, 3 | 24, 2 |

Three `no-line-tests` runs still strand load. On real processes, seeds 310001 to 310012 ran with both commits on one machine each, in alternating order.
Pooled p50 / p99 / p99.9 fell from 0.865 / 3.20 / 5.55 to 0.845 / 2.34 / 3.75, and operations for each fault from 6.94 to 5.53.

`fenmark fuzz --seed 50000001 --seeds 60000` draws more kinds of failure than it did, so the cases are not identical.

| | old | new |
| --- | --- | --- |
| promise 1 | 16 | 0 |
| promises 4 and 7 | 16 | 4 |
| promise 6, or stranded load | 73 | 44 |
| a forbidden close | 2 | 0 |
| the estimate excludes the plant's state | not checked | 3 |
| excused by the leader's stated cause | 393 | 0 |

## A million seeds

At `b489cb1`, `fenmark fuzz --seed 70000001 --seeds 1000000` failed 742, against a goal of at most 10. Causes are sorted by the events left after shrinking; only some cases were traced.

| finding | seeds | cause | example |
| --- | --- | --- | --- |
| `untested_suspect` | 346 | The decision above. | 70903273 |
| other stranded load, or a late restoration | 237 | Of 229 shrunk cases, 108 keep a repair, 80 an operator's action or a move by hand, and 13 a wrong indicator. | 70673181, 70411647 |
| a late isolation | 84 | 54 keep a stuck switch. | 70745769 |
| the estimate excludes the plant's state | 35 | 20 clear a shown fault, 11 exclude an open, and 2 count a closed switch as open. | 70937521, 70272108 |
| promise 4 | 25 | 13 plans were shown late, and 12 as failed. | 70944394, 70149937 |
| promise 7 | 13 | 11 versions after an old disk, one stale position after a suspend, one run with too many refusals. | 70508809, 70556515 |
| promise 1 | 2 | The tag and the derived supply in the table above, fixed since. | 70143480, 70102957 |

Undecidable seeds, by kind: `unknown_order` 776, `partly_repaired_zone` 316, `silent_boundary` 156, `wrong_indicator` 125, `lost_tag` 92, `energization_limit` 51,
`undivided_failed_test` 31, `silent_recloser` 27 and `unreported_line_test` 26.

## A second sweep

At `ac84c17`, 331,500 seeds from 80000001 failed 236, or 71 in 100,000. At `4930b6d`, 640,000 from 81740001 failed 136, or 21 in 100,000:
52 `stranded`, 30 `time_limit`, 20 `untested_suspect`, 17 `forbidden_move`, 8 `wrong_estimate`, 4 `applied_means_done`, 3 `fresh_or_refused`, 1 `unconfirmed_counterexample`, 1 `close_onto_fault`.
The auditor changed between the two, in both directions ([review](auditor-review.md)). The promise 1 seed, 82308291, and the promise 7 seeds, 81804852, 81816326 and 81989143, are not traced.
On real processes, alternately on seeds 310001 to 310012, `leader-kill` had a p99 of 2.40 at `ac84c17` and 2.30 at `4930b6d`, which is within the noise.
