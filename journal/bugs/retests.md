# Retests, a tighter voltage bound, and fewer cuts

## Problem

Several workloads broke promise 6 or stranded load. All figures are from `fenmark bench W --mode simulate`, at full size. None was confirmed with `run`.

| workload | storms that stranded load | cause |
| --- | --- | --- |
| `protective-line-tests`, from seed 4020 | 11 of 24 | 8 left suspects behind a switch with no line test; of the other 3, both that I traced had three brief supplies |
| `sparse`, 4020 | 6 of 24 | suspects behind a switch with no line test |
| `no-line-tests`, 4030 | 4 of 24 | three brief supplies |
| `six-faults` on Oberrhein | seed 311 | the voltage bound |

An earlier `slow-switches` run had admission refuse for good what the planner proposed. I suspected their load flows, which agree. Two live segments were logged as dead, with full cold load,
so admission counted them 1.5 times, and the planner not at all. That run passed again before this work, after changes to how supply is derived. So did `collector-64` 7003 and `collector-19` 7005.

## Retests

A test that passes on the first part of a failed set leaves the other suspects behind a switch that cannot test. A retest opens a switch that can, closes the other one dead, and tests again.
It is a fixed sequence. Letting the planner choose dead closes after a bare interruption was rejected on paper: it may prefer an untested tie, so that the customers are interrupted in vain.
Only a switch with no line test closes dead, so nothing has to remember a bypassed test. `spec/dead.pml` checks that no supply arrives meanwhile.

| 18 storms from seed 4026, before and after | stranding | p99 | p99.9 | faults energized |
| --- | --- | --- | --- | --- |
| `protective-line-tests` (first version) | 10, 3 | 3.96, 3.45 | 27.6, 17.4 | 14.2, 13.6 |
| `sparse` | 5, 0 | 3.91, 3.83 | 22.2, 18.5 | 9.6, 9.7 |

A storm needs up to nine retests, and at least half need none. In 6,000 fuzz seeds from 8000000, failures fell from 9 to 7, but only 3 retests ran. With the draws changed to force hidden faults and late failures,
3,000 seeds ran 119, with no violation of promises 1 to 5. Two were flagged as oscillation for four retests by one breaker, and two left load held after an operator's abort.

What went wrong:

- Retests first shared the transfers' pause of a minute. A joint that seemed silent for 60 ms cancelled one, and stranded the rest of its set. Two also ran on one set at once.
- The second version reopened the joint before its test, and interrupted one feeder every 2.5 s without end. It paced only cancelled retests, since I took progress for certain. Every retest now counts.

## The voltage bound

The check holds under any further opens. Its sweep took a subtree's active power as connected and its charging as cut off, which no state does. A failed bus now gets a bound that keeps or drops each subtree whole.
It is within 0.00005 pu of exhaustive search on 200 random trees, and seed 311 passed with it. One variant below reached another state on that seed, in which a pickup that the auditor allows was still refused for voltage.
The auditor counts on all charging, and we on none that an open could remove; I did not confirm that this is the whole difference there.

## Fewer cuts

The slowest samples of `six-faults` ended chains of 10 to 30 closes. The cuts had three sources, and commit 5a002e0 has each remedy behind `PLAN_OFF`.

1. **Enclosure.** Every silent switch of unknown position was enclosed at once. It now is only if a close would reach it, only by switches that can test, and in a large area only after 2 s of silence.
2. **Replanning.** Earlier cuts were free to each new plan, which chose other routes with more. A plan with waiting closes now adds cuts only for over 5% more weight.
3. **Returning controllers.** After a radio outage, each answer moved the boundary. Planning now waits while they keep answering.

| p99 / p99.9 / operations a fault | none | 1 | 1 and 2 | all three |
| --- | --- | --- | --- | --- |
| Oberrhein, 36 runs from 301 | 8.7 / 16.3 / 8.9 | 5.8 / 13.8 / 8.4 | 5.7 / 13.4 / 8.0 | |
| 36 from 401 | 5.2 / 8.7 / 9.3 | | 7.0 / 12.1 / 8.4 | 5.5 / 8.0 / 7.6 |
| 533 buses, 24 from 301 | 4.7 / 8.1 / 13.9 | 4.7 / 8.5 / 13.4 | 4.8 / 6.7 / 9.5 | |
| 24 from 401 | 4.1 / 5.2 / 11.9 | | 4.6 / 5.7 / 9.5 | 4.6 / 5.7 / 9.5 |
| 500 buses, 12 from 301 | 9.8 / 13.1 / 27.6 | 9.8 / 13.3 / 26.4 | 9.2 / 11.0 / 20.3 | |
| 20 from 401 | 7.0 / 9.6 / 24.9 | | 6.1 / 7.7 / 19.1 | 6.1 / 7.7 / 19.0 |
| 33 buses, 48 from 301 | 4.2 / 8.1 / 5.6 | 4.2 / 8.1 / 5.6 | 4.3 / 5.8 / 5.3 | |
| `sparse`, 18 from 4026 | 3.83 / 18.5 / 7.0 | | 3.74 / 17.1 / 6.8 | |
| `leader-kill`, 24 from 6100 | 2.27 / 3.46 / 5.62 | | | 2.21 / 3.73 / 5.56 |
| `slow-switches`, 24 from 6100 | 22.1 / 37.5 / 5.8 | | | 24.7 / 38.3 / 5.4 |

They save a fifth of the operations on large feeders. On the new seeds, p99 gains only on the 500-bus network, and loses on the 533-bus one. Because of the last row, remedy 2 does not apply to slow switches; 12 of those storms then gave 22.8, against 22.7 with none.

Remedy 3 waits only beside a silent switch. In Oberrhein's seed 609, the end of an outage of a whole substation still brought 20 cuts and 18 closes in series, 8.7 s in all.
Commit 65db595, removed in the next, made every unproved segment of the area wait too. That seed fell only to 8.6 s, and 150 runs from 701 gave a p99 of 4.18 against 4.16.
The source of those cuts is not found. On that network, hidden faults are 141 of the slowest 187 samples of 48 runs, and such returns the other 46.

A large feeder also lost time to timers that assumed 32 reports in a burst. Since 4f3607b, the burst time follows the feeder's size. By itself, in 16 simulated runs from 501:

| network | p99, before and after | mean |
| --- | --- | --- |
| 500 buses | 5.69, 5.07 | 2.24, 1.48 |
| 533 buses | 4.84, 2.84 | 1.52, 1.06 |
| Oberrhein | 6.26, 5.97 | |

Counting half of the feeder's controllers gave a similar gain, and counting three tenths gave less.

## What is left

On 24 new storms from seed 6100, `protective-line-tests` has p99 3.25, 12.9 faults energized and no stranded load. `sparse` has 3.53 and no violation; one run ended during a transfer, which counts as stranded.

- **Faults energized (target 8).** Ten times the planner's cost of an untested close gave 13.0, with p99 3.68. Dropping a third of a failed set in each round, in place of one segment, gave 12.8 and 3.24.
  Both are in the same commit, behind `PLAN_ON`. Testing a pickup through an untested tie would mean interrupting its healthy backup first.
- **`sparse` (2.5) and `protective-line-tests` (3).** Before the cuts changed, the slowest 1% of `sparse` was 34% hidden faults, 33% waits after a blocked spell, and 19% silent controllers. The longest waits are segments that a silent switch leaves unproved, with no line test at hand.
  A dead close may not join those, since a fault there may have been shown.
- **`six-faults` (3).** Hidden faults are over half of the slowest 1% on the four networks examined. Each round of the search takes at least 0.8 s, and a large set needs three or four. On the 500-bus network, the radio takes 1 s of the median.
- **`slow-switches` (20).** Each such round takes 8 s. Seed 210302 breaks promise 6 with 65 s, among repeated faults; 20 s of that wait is not explained.
- **`no-line-tests`.** About one storm in eight still strands a few segments. In each one traced, three supplies in a row had ended too soon to prove the segment healthy, so a fourth could break promise 1 if an indicator missed.

## Suspects and brief supplies, second pass

At ac84c17, `untested_suspect` failed 33 of 100,000 fuzz seeds, and 3 of 24 `no-line-tests` storms stranded load.

| commit | change |
| --- | --- |
| 4f41337 | A line test that the switch reports and the model denies may divide a failed set. The verdicts still do not rely on it. |
| 4b2fd26 | After two brief supplies, an untested close energizes the segment alone. The last suspect of a failed set gets one retest. |
| a6b30e0 | Every supply that did not outlast the slowest trip counts as brief. |
| cd67b35 | A switch that denies its modelled line test may close dead in a retest. |

**4b2fd26 broke promise 1.** It stopped counting a supply that outlasted the usual trip time. With the default `trip_ms` setting of 20 and protection that takes 450 ms, a fourth close energized the same fault.
No seed could show that, because the simulator tells the replicas the plant's exact trip time. `switching.min_trip_ms` now separates the two for the case `slow-protection-with-false-indicators`. The fuzzer draws it as `slow-protection`.

### Remaining suspects

Sweeps of 450,000 new seeds from 81000001, on successive commits between 4b2fd26 and cd67b35, had 15 failures of this kind. The table has the first 12, and one from another sweep. The other three (81389045, 81415542, 81440664) still fail.

| cause | seeds | state |
| --- | --- | --- |
| The switch before the suspects denies its modelled line test. | 81046931, 81112756, 81185246 | Fixed by cd67b35. |
| Not traced. | 81222268, 81351856 | They pass at cd67b35. |
| A second fault took the supply of the only switch that can test. | 5003769, 81182864, 81204431 | Open. |
| The test would break a rating if it passed. | 81112956, 81210941 | Open. |
| The fault has gone, and any test of the last suspect would repeat the failed one. | 81019037, 81248340 | Open. |
| The segment is unproved, and the model denies the only line test. | 81041323 | Open by design: a verdict needs both to agree. |

In the first three open rows, promise 6 demands an untested close onto a member of a failed set, which Fenmark refuses. Seed 81248340 shrinks to two temporary faults.
A recloser fails its test on segments A and B, the fault on A goes, and A passes alone. The switch from A to B and B's tie cannot test. The observations are those of a permanent fault on B, and a retest would repeat the failed test.

[K26](k26-slow-sensors-strand-load.md) orders an open after a failed test by its epoch, where slow sensors cannot.

### A dead time before the last supply (lost)

In 24 `no-line-tests` storms from seed 7100, healthy segments had two brief supplies in a row 360 times, and three 7 times. The same feeder had 102 further faults within 5 s of the second one, and 31 between 15 and 20 s after it.
So I expected a dead time of 15 s before the last supply to remove two thirds of the lockouts. It removed none. Commit 56d9771 has it.

| 24 storms from seed 7100 | third brief supplies | storms that strand load | p99 | faults energized |
| --- | --- | --- | --- | --- |
| `no-line-tests` | 7 | 1 (seed 7116) | 4.30 | 24.6 |
| with the dead time | 8 | 1 (seed 7123) | 5.43 | 24.4 |
| `protective-line-tests` | 9 | 0 | 4.10 | 13.8 |

The second row also has cd67b35 and unrelated commits. Each stranding is one segment, and breaks promise 6. In seed 7116, a new fault upstream cut the last supply after 338 ms.
In seed 7123, it lasted 80 ms, since a closed switch joined the segment to a hidden fault. At cd67b35, 24 further `no-line-tests` storms from seed 7200 also had one stranding (seed 7216), with p99 4.24.

### Faults energized

Of the 13.8 a storm in `protective-line-tests`, 5.8 come from the 82 untested closes whose segments had been dead for 16 s or more in sum, out of 582.
A retest in place of each would just reach the target of 8, at the cost of 82 interruptions of live customers. This is not built.
