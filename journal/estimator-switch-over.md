# Replacing the estimator with the count rule

[Counters](counters.md) has the rule and its oracle, and [the architecture](../docs/architecture.md#the-estimate) the result. The old
[estimator](estimator.md) derived every verdict again from the events, so each drop of events had to log findings first. It also misread undirected and absent
indicators, recloses and empty batteries. Commit de08e9eb removed it, with 7,232 lines against 638 added. `execute/judge` adds about 2,100.

## What the plan had, and the result lacks

| Planned | Built | Why |
| --- | --- | --- |
| Counters on the field link and in the log | The leader runs the `Tracker` over the logged events | Old controllers needed that anyway, and no trace changes |
| A baseline for each terminal | One outage number for each segment | The loss counts around a segment are aligned already |
| A restriction with an ID, which a repair report names | One restriction in each segment's record | A report is dated at its arrival |

So events and their anchors stay in the log, and the [timeline](../docs/timeline.md) reads them for positions, holds and failed tests.

## Attempts

Of 667 regression cases, the counts first failed 42, and 14 after the first fixes to the judge.

- **Judging again on every status** changed verdicts after about 60 s, since drift widens the time bounds. A final verdict now changes only on an observation.
- **Clearing a segment behind a fuse, and leaving its fault to the lateral incident,** was circular: the incident ends when its segment is clear. It failed 18 of 3,000 seeds.
  The judge now clears it only if no switch up to the one that tripped has a passage left over, and that one does not save fuses.
- **Counting recloses as untested supplies** made a healthy segment need a line test after one sequence. Only commanded closes count.
- **Dropping a replaced cabinet's record** stranded segments whose silent neighbour reported after the batteries had run out. The record stays while a verdict can change by it.
- **A contradiction was final at once.** A switch can report one side's loss before the other's, so that opened switches in vain. It is now pending while reports are awaited.
- **A lasting supply ended every outage that seemed earlier.** A stop of the leader's clock for 129 ms dated it after the trip that ended it, and a close energized the fault. The outage numbers now decide.
- **Doubting every zone with a flagged entry and no exit** failed 7 regression cases and 6 tests, mostly with blown fuses. It applies only to a zone with no supplier on record.
- **A missed flag located a fault in the zone before it.** An exit from the next zone, with no entry, now makes that one doubtful. So does a loop whose passages balance.
- **A source that returns while the batteries are empty** trips a breaker unseen, and the new cabinet reports it open with no cause. That now voids the proofs behind it, and counts as an unanswered test if it recloses.

## The migration

`Finding` stays in the schema only so that the first leader of format 5 can convert it. A finding becomes an imposed verdict, and every other outage is counted from its logged events.
`execute/testdata/storms` holds backups that the code of 6ad9d682, bf84d1c9 and 00eb89a0 (formats 2 to 4) took in one storm. Format 1 has only its stored snapshot and a rewritten state.

## Results

| Measure | Before | After |
| --- | --- | --- |
| Failed seeds, default draws | about 45 in 100,000 | 7 in 4,000 from seed 100000, none of them an unsafe close |
| Known-bug cases that pass | | 21 of those that predate the change |
| Pooled p99 of `no-line-tests`, 6 storms from seed 9100 | 3.86 s | 4.18 s |

The draws gained features between the first two figures. The failure rate and the p99 are both worse, and the cause of the p99 is not known.

These are 10 simulated storms from seed 1, before and after:

| Benchmark | Pooled p99, s | Unrestored, kW |
| --- | --- | --- |
| `leader-kill` | 2.24, 2.36 | 30,130, 30,080 |
| `sparse` | 3.66, 4.10 | 70,810, 70,890 |
| `no-line-tests` | 3.65, 3.86 | 30,180, 30,260 |
| `protective-line-tests` | 3.51, 3.85 | 30,350, 30,410 |

The later build has other changes too. With seed 1, `protective-line-tests` never restored `f799-b20`, which breaks promise 6. [Recounts](bugs/recounts.md) traces these results.

## A contradiction lowered located faults

At `2446807b`, 12 of 10,000 new seeds tested a line against a located fault. In each of the eight that were traced, a contradiction lowered `faulted` to doubtful. It came from the flags of a later
trip nearby, or followed a change of leader. Four came with the rule for a missed exit, whose cases had all passed; no sweep had followed it.

| Rule | Of those eight, fixed | Cases and stories that fail |
| --- | --- | --- |
| Never lower `faulted` | 8 | 4 |
| Not after a later loss at any input | 6 | 0 |
| Also not if the outage precedes the term (chosen) | 8 | 1, `seed-930024215`, which strands load |

With the chosen rule, 28 of 14,340 seeds from 20270110 failed, two of them by a line test against a located fault. [Recounts](bugs/recounts.md) has the causes.

## Open

A close that is released just after the cabinets of its target were replaced leaves it unproved, unless one of them reported before the release, since nothing dates the start of the new cabinet. A status that carried the age of event 0 would prove that
the old cabinet never had the command.

The judge has rules of its own for fuses, loops and new cabinets, in `counts.go`, `fuses.go` and `contradiction.go`. Only the regression cases and `fuzz` check them, and not the oracle. They belong in `internal/evidence`.

A waiting outage is examined about once a minute for each dead segment, and never for a heartbeat.
