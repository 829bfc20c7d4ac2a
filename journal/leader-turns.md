# Bounding the leader's turns

## Problem

The targets are 3,000 faults a second and a p99 of 8 s in `blackout`, a p99 of 1.5 s on feeders of 1,000 switches, and
no turn of the event loop above 50 ms. **All three are missed.** [docs/performance.md](../docs/performance.md#the-leader)
has the figures.

## Roofline

At 3,000 faults a second, the serial part of the loop may take 0.33 ms for each fault. At `38e36748` a fault in a
blackout cost 16 ms of CPU in all, with 14 decisions. The serial part is now about 1.3 ms on a loaded machine. The loop
also spends about 35% of its time waiting for the longest task of a parallel stage. The serial profile is flat:

| stage | share |
| --- | --- |
| releasing commands | 18% |
| logging the supply of a section | 15% |
| recording statuses | 9 to 12% |
| applying the log | 9% |
| applying decisions | 7% |
| reviewing feeders | 5% |

These come from a closed-loop model: the simulator, with each of the leader's turns charged its measured CPU time, and
each parallel stage its longest share on 24 cores. Unlike `simulate`, it shows the feedback of a late leader: repeated
reports, polls and expired commands.

## Decision

- **Remove the quadratic work.** Walks skip dead ends and use a compact adjacency. A load fit reuses its load flow. An
  outage finds its feeders and its incident once. The judge derives the far sides of a zone from one tree, and the
  records of a section are compacted with one estimate. Before, the first 2 s on large feeders cost 63 s of CPU.
- **Bound what a turn takes in** (`replica/deferral.go`). In order of arrival, a bounded turn would take a few reports
  of every outage, and estimate each outage many times. So regions take turns, each with all of its reports. The bound
  grows up to four times with the delay, since late reports are repeated and polled for.
- **A new leader queues the statuses that are ahead of the log** as reports, and does not take them in its first step.
- **Under overload** the planner has a smaller work limit and seeks no transfer.

The changes to walks and load fits left simulated traces identical. For the others, a sweep of the fuzzer had the
same failures before and after. With the bounds cut to one report, two of 300 ordinary seeds failed anew: 44200172
ran out of time, and 44200099 had a wrong estimate, which no single bound reproduces. Its cause was not traced.

## Not done: a draft for each region

Ties join nearly all feeders of `blackout` into one component, so regions would have to be formed anew for each plan.
The draft's maps, identifiers and timers are shared, and every rule of judging, release and planning writes them. No
stage is above a fifth of the serial part, so dividing one of them gains little: all must be divided at once. That
remains the only known way to the target.

## What went wrong

- **Taking turns did not shorten the p99 on real processes** in its first version: 31 to 34 s, against 29 to 33 s. It
  cut the longest turn before the leader's kill from about 800 ms to 90 to 270 ms.
- **It exposed an unsafe verdict**, which late reports alone also cause. Two trips 280 ms apart left the first passage
  recent at a segment's exit and too old at its entry, so `isBalancedLoop` made a located fault doubtful, and a line
  test reached it. With random delays, 32 of 299 runs of that feeder had the wrong verdict, and none after the fix.
- **Counting a substation's fuses toward the bound did not help `grid-return`.** At 7,500 feeders the model had turns
  of 300 to 400 ms and needless elections with and without it, so it was dropped.
- A cache of failed tests by segment outlived a removal from the draft, so the wrong test was removed. It now pairs
  them by id.

## Feeders of 1,000 switches

Their long turns were not estimates. Each segment that reported an unlogged outage gave an estimated cold load to every silent segment of its section, and each of those logged the whole record.
The stacks of the deposed leaders were in encoding and decoding that entry.

| change | what it gains by itself |
| --- | --- |
| A segment keeps at most four estimated cold loads, and a section adds them once in a step. | Applying the log fell from 2.2 s to under 1.2 s of the replicas' CPU, and a run on an overloaded machine had no election, against two. That run also had [the new rule for busy notices](lost-grid.md#whether-a-long-turn-should-depose-a-leader). |
| Planning makes no walk for the modes of a supply while every mode is automatic. | It was 10% of the serial time. |
| One recheck of an unconfirmed section covers all of its segments. | No gain was shown: that call stayed at about 1.4 s of CPU. |

The target of 1.5 s is at the floor. The model of [lost-grid](lost-grid.md#what-changed) gives these, in one run each:

| share of the measured CPU time that is charged | 1 | 0.5 | 0.15 |
| --- | --- | --- | --- |
| `restore_s` p50 / p99 | 1.45 / 2.04 | 1.28 / 1.75 | 1.36 / 1.55 |

With a leader nearly seven times as fast, the radio and the switches remain. A restoration of over 2 s can hide the next fault, which then costs a search of several seconds.
The serial profile is flat: 28% judges, half of that to build each step's trees, 27% derives outages, 19% plans and 12% reviews feeders. Each builds its view of 1,000 segments again in every turn.
The audit spends 90% of its time in load flows, one or two for the end of each lateral at each change. So its time follows the length of the outages.

## Queries in a blackout

The 40% of refused queries is the benchmark's figure for a phase. It includes those sent to the killed replica, which are a third, and which promise 7 does not count.

A query waited for two or three turns: one to be taken in, one for the heartbeats to leave, and one for its answer. The wait for a commit after a long turn now also completes a round of proofs, and answers the queries of switches.
So each waits for one turn, and the proof's timeout of 700 ms allows turns of nearly that length. Its own gain was not timed.

Nothing here raises the rate of faults. In the model, with 8,000 faults in 7 s on 5,000 feeders, the loop is busy for 16 s, which is about 500 faults a second, and p99 is 11 s.
The longest tasks of the parallel stages take 30 to 50% of a turn. Of the serial rest, releasing takes 21%, logging sections 18%, planning 14%, recording statuses 13% and judging 10%.
The target needs six times that rate, so no one of them is enough.

## Against the last release

`bf84d1c9` and `7ca8cf7f` ran alternately on an idle machine, three times each, with `fenmark bench blackout --runs 1 --seed 1 --tail 15s`, the large feeders of [the manual](../docs/performance.md#the-leader) and each commit's own auditor.
The second lacks the last two changes of [lost-grid](lost-grid.md#what-changed).

| | `bf84d1c9` | `7ca8cf7f` |
| --- | --- | --- |
| `blackout`: p50 | 12.4, 10.0, 10.5 | 8.7, 9.2, 9.1 |
| p99, a lower bound | 27.1, 25.2, 25.7 | 23.4, 23.9, 23.6 |
| stranded at 35 s, GW | 7.8, 6.2, 6.4 | 4.7, 5.4, 4.8 |
| elections, of which the kill causes one | 6, 2, 1 | 1, 1, 1 |
| plans that showed as applied late | 92, 0, 0 | 447, 334, 712 |
| the leader's MiB | 2,588, 2,392, 2,403 | 2,132, 2,111, 2,152 |
| feeders of 1,000 switches: p99 | 12.1, no result in 75 s, 8.1 | 5.4, 4.7, 6.1 |
| elections after the first | 6, 4, 3 | 0, 0, 0 |
| queries refused | 48%, no result, 23% | 2.3%, 0, 0 |
| audit, s | 37, no result, 25 | 11, 15, 27 |

Neither commit broke promise 7 in this short blackout, and the earlier one did on the large feeders. **Promise 4 is worse in the blackout.** The likely cause is the bound on a turn's reports, which
delays a command's result. That was not traced.

## Open

- `38e36748` line-tested a located fault in each of three real blackouts, and the later code in none. Whether those
  had the cause above was not traced, so an overloaded leader may still have another.
- The loss of every source makes 38 segments dead for each feeder, serially, and [still deposes a full-size leader](lost-grid.md).
- On large feeders, each turn builds the timelines of its sections again, at about 1,000 segments each. That is the
  largest cost there. A timeline that outlives the turn needs invalidation by switch.
- The cost of fuses is spread over the planner's network, the load flow and the judge's walks, each linear in segments.
