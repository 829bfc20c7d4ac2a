# Cuts at the first report of an outage

## Problem

With the [planner's time cost](expected-time.md) in the supervisor, four fifths of the slowest 1% of `leader-kill` still lay behind a hidden fault. In four storms, a dead segment of a tripped feeder got a fault 0.006 times a second,
nearly all on long feeders, where one failed test delays 20 or 30 segments. The second close ends near 1.7 s, and one more in series near 2.1 s.

Cutting a pickup between its ties confines that delay to one part. But a cut that waits for the fault's location delays every close by its round trip.

## Options

Commits c49c36d to 1908c9a have the variants behind `PLAN_*` environment variables. `fenmark bench leader-kill --mode simulate --runs 12 --seed 1 --feeders 500 --faults 133 --tail 6s` resolves only about 0.1 s at p99.

| variant | p50 | p99 | over 2 s | operations a fault |
| --- | --- | --- | --- | --- |
| 1. an operation costs 0.25 s | 0.780 | 2.35 | 1.89% | 4.77 |
| 2. as 1, and a plan may count on closing a switch that is still opening | 0.781 | 2.41 | 2.11% | 4.72 |
| 3. an operation costs 0.05 s | 0.790 | 2.39 | 1.99% | 5.00 |
| 4. as 3, with early cuts between parts that ties supply | 0.820 | 2.28 | 1.68% | 5.41 |
| 5. as 4, with 2.5 times the prior | 0.849 | 2.23 | 1.52% | 5.97 |
| **6. as 4, with the change of 2** | 0.823 | 2.20 | 1.42% | 5.43 |

On 12 other small storms the early cuts gained nothing (2.20 against 2.24), so I measured them alone at full size, 16 storms a row. A first pair of runs is missing its half with cuts, which timed out; without them it gave 2.43.

| first seed | p50, without and with | p99 | p99.9 | operations |
| --- | --- | --- | --- | --- |
| 5032 | 0.792, 0.820 | 2.71, 2.45 | 5.05, 4.50 | 4.89, 5.35 |
| 5048 | 0.793, 0.826 | 2.57, 2.32 | 4.02, 3.80 | 5.12, 5.66 |

They stay, although they cost the median its target of 0.80. Sectionalizing at fixed points under the grant was not built again. It needs no command, but it cannot know which parts have a tie, and every other cut costs a close in series.

## All of it together

79fd5d4 against f1edfb0, alternately, 10 new full-size storms a row, in `simulate`. Nothing here was confirmed with `run`.

| workload, first seed | p50 | p99 | worst run's p99 | operations | violations |
| --- | --- | --- | --- | --- | --- |
| `leader-kill`, 4010 | 0.78, 0.82 | 2.51, 2.27 | 3.46, 2.76 | 4.8, 5.6 | 0, 0 |
| 4020 | 0.78, 0.82 | 2.50, 2.11 | 3.15, 2.72 | 4.8, 5.5 | 0, 0 |
| 4030 | 0.77, 0.82 | 2.38, 2.20 | 3.32, 2.50 | 4.7, 5.6 | 0, 0 |
| `burst`, 4010 | 0.78, 0.83 | 2.83, 2.70 | 4.60, 3.06 | 4.9, 5.6 | 0, 0 |
| `min-passage`, 4010 | 0.77, 0.78 | 2.60, 2.55 | 2.81, 2.92 | 3.7, 3.8 | 0, 0 |
| `sparse`, 4020 | 0.86, 0.89 | 4.25, 4.28 | 6.24, 5.60 | 6.4, 7.1 | 0, 0 |
| `slow-switches`, 4030 | 4.74, 4.81 | 22.2, 21.8 | 25.4, 27.3 | 5.2, 5.7 | 0, 0 |
| `protective-line-tests`, 4020 | 0.82, 0.84 | 4.63, 3.81 | 7.60, 9.21 | 4.7, 5.6 | 4, 5 |
| `no-line-tests`, 4030 | 0.82, 0.85 | 3.53, 3.87 | 12.5, 8.59 | 4.7, 5.7 | 16, 1 |

The first violation of each row is a segment that was never restored, and the last two workloads and `sparse` strand load in both versions. With protective tests, 12.8 and 12.6 faults were energized in a storm.
`EliminatesSuspects`, which halves that offline, gave only 3.75 against 4.63 in eight small storms, with p99 3.15 against 2.84, so it is off. The estimator already keeps the suspects from untested closes.

## Large feeders

`six-faults` misses its p99 of 3 everywhere, far more than the offline model predicted. The first versions made 70 to 130 cuts in one outage, which filled the collector and left long chains.
Operations now cost more in a large outage, early cuts stop at 64 segments, and the prior of an area is at most 1.5 faults. From seed 301, before and after that last bound (other changes landed between them):

| network, runs | p50 | p99 | over 2 s |
| --- | --- | --- | --- |
| Oberrhein, 12 | 1.00, 1.03 | 17.7, 10.0 | 12%, 10% |
| 533 buses, 12 | 1.39, 1.33 | 4.84, 5.76 | 39%, 22% |
| 500 buses on two feeders, 4 | 2.53, 2.04 | 8.68, 7.31 | 64%, 50% |

One Oberrhein run after it (seed 311) leaves two segments dead at the voltage limit, where the auditor finds room. I did not trace which bound is too wide.
Before it, the 33-bus network had 3.81 and CIGRE 3.44. One fault on the 500-bus network takes 1.75 s, most of it waiting for the last of 250 reports.
What is left to try: each replanning may add cuts, since it counts earlier ones as sunk, and the supervisor does not release dead closes, which would shorten any chain to two closes.
[retests](bugs/retests.md) follows up the voltage bound and the cuts.

## What stands between `leader-kill` and 2 s

Commit d0a7bb0 has six more variants. None gained in `fenmark bench leader-kill --mode simulate --runs 24 --seed 9101 --tail 8s`, so the constants are at a local optimum.

| variant | p50 | p99 | over 2 s | operations a fault |
| --- | --- | --- | --- | --- |
| **unchanged** | 0.825 | 2.30 | 1.62% | 5.63 |
| a close in series costs 0.25 s more | 0.824 | 2.34 | 1.60% | 5.60 |
| no cut from the prior once a close is under way | 0.823 | 2.39 | 1.75% | 5.58 |
| a segment's prior is at most 0.015, not 0.05 | 0.825 | 2.29 | 1.64% | 5.63 |
| 2.5 times the prior | 0.845 | 2.29 | 1.65% | 6.34 |
| 1.3 rounds for each halving, not 0.7 | 0.830 | 2.39 | 1.83% | 5.88 |
| 0.4 rounds | 0.817 | 2.40 | 1.69% | 5.44 |

In the slow incidents of seeds 9001 to 9003, a hidden fault fails the first test at about 0.9 s. Its report, the opens, their read-back and the next command take 0.45 s,
so the second close ends at 1.75 s and the next in series at 2.15 s. Most of the rest is a backup feeder that trips during the close, or a long chain after a collector returns.
With hidden faults at their floor, seed 9001 would have a p99 of 1.43 s instead of 2.05.
Two changes to the protocol would each save about 0.1 s of that round, by estimate, and neither is built: a close that waits at its switch for its peers' opens, and opens that a peer's failed test starts.

## The tail by its critical path

I followed each of the 508 samples over 2 s in seeds 9101 to 9112 back through the moves that it waited for.

| on the critical path | share |
| --- | --- |
| one failed test | 35% |
| a blocked spell, mostly followed by a chain of closes | 32% |
| no failed test, trip or blocked spell; mostly closes in series | 14% |
| a second trip, of the segment or of its backup | 11% |
| two or more failed tests | 7% |

Closes that wait for an earlier close take 0.73 s of the mean sample, more than any other link. The most frequent path, 17%, is a failed test, its cuts and two closes in series.
From an open to the end of the next close takes 0.57 s at the median, of which the mechanism has 0.40. So a close that waits at its switch for its peers' opens could save under 0.17 s a round. It was not built.

Commit ab85f73 has the variants behind `PLAN_ON`, `PLAN_PRIOR` and `PLAN_DELAY`. They were measured before it was rebased.
Each cell is `fenmark bench leader-kill --mode simulate --runs 24 --tail 8s`, as p50 / p99 / share over 2 s / operations a fault. The seeds from 9201 were run last.

| variant | from seed 9101 | from 9201 |
| --- | --- | --- |
| unchanged | 0.827 / 2.35 / 1.62% | 0.823 / 2.39 / 1.71% / 5.36 |
| 1. early cuts only for ties that are live | 0.822 / 2.31 / 1.61% / 5.55 | |
| 1, with twice the prior's weight | 0.828 / 2.23 / 1.45% / 5.78 | 0.825 / 2.39 / 1.75% / 5.53 |
| **1, with 0.5 s more exposure in the prior** | 0.833 / 2.26 / 1.51% / 5.87 | 0.832 / 2.32 / 1.62% / 5.63 |
| earlier cuts close dead, where every switch around can test | 0.827 / 2.33 / 1.59% / 5.62 | |
| 1, with none of the rules that limit cuts in a large area | 0.823 / 2.33 / 1.65% / 5.58 | |

Only the bold row gained on both sets, by about as much as 24 runs resolve. It costs the median 0.01 s, and a quarter of an operation. The exposure was not measured without 1, nor on other workloads than this and `slow-switches`.
I expected dead closes to remove the chains. But a dead close and its read-back shorten only a chain of three or more, and cannot join the suspects of a failed test.
