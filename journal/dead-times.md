# Using the dead times of a reclosing sequence

## Problem

An ordinary recloser waits about 0.5, 5 and 15 s before it locks out, and Fenmark waited with it. An open and a close of motor switches then took another 13 s, so the median
`restore_s` of a hurricane was 33 s, against a target of 25. The floor for a supervisor that waits for the lockout was 27 s.

All figures are in virtual time, on reduced storms. "H" is `hurricane --feeders 30`, seeds 1 to 6 or 1 to 12. "D" is `derecho --feeders 30 --faults 240`, seeds 1 to 10, with seven eighths of the
faults on laterals removed. Any change reorders the radio's draws, and that alone moves a set's median by about 0.5 s. So small changes are compared on the samples that both runs restored within 100 s.

## When to act

Commit `55790550` has the first four designs behind environment variables, and `646359e6` the last.

| design | set | p50 | needless operations for each momentary sequence | customer-minutes |
| --- | --- | --- | --- | --- |
| At the lockout | H 1 to 6 | 33.7 | 0.02 | 14.27 million |
| **After two failed recloses** | H 1 to 6 | 29.1 | 0.04 | 14.23 million |
| After the first trip, if the open ends before the next shot | H 1 to 5 | 28.5, against 29.6 | 0.06, against 0.03 | |
| After the first trip, whenever the open ends | H 1 to 6 | 15.9 | 0.52 | 14.08 million |
| Also isolate the fault's own side before the last shot | H 1 to 6 | 21.9, against 28.9 | 0.08 | 14.11, against 13.90 million |

- **The first two dead times are too short for a motor.** With the time limit, only reclosers move in them, for twice the needless operations.
- **Without the limit, the median is best and means little.** The samples more than doubled, since temporary faults now leave load dead. A second fault beyond the first would also put fault current through a switch in travel.
- **Isolating the fault's own side meets the target for p50, and harms the customers.** A fault that its third trip has cleared then keeps its zone dead until a patrol. The restored samples gained 3.9 s on average,
  and the storms lost 209,000 customer-minutes, most of them in two of the six. That is shortening the owner's sequence, so it was removed.

An open must end before the next shot even if its command arrives last, because a fault may be hidden beyond it. The shot's time follows from a lower bound on the number of failed shots, which the recloser's
events give. A lifetime of 6 s left too few opens on narrowband radios, so the command's lifetime is shortened to what fits.

## Each change by itself

| change | gain | cost |
| --- | --- | --- |
| Pick up the segments beyond the fault | D: p50 from 34.1 to 28.4, and 5.0 s for each common sample | D: needless operations from 28 to 94 |
| Also the branches before it | D: 0.8 s for each sample, and p50 from 28.6 to 26.2. H: 0.3 s. | H: 0.1% more customer-minutes, which is within the noise. The load stays on a backup. |
| Estimate hidden faults from lockouts, and none on laterals | D: 0.2 s, and p90 from 52.6 to 50.7 | None seen |
| Block reclosing while the opens finish | D: 0.06 s, which is within the noise. 524 samples gained over 2 s, and 357 lost as much. | The backup is blocked about one round trip longer. |
| No backup opens on a slow radio | With only narrowband radios: 0.5 s, and p90 from 50.5 to 46.1 | A stuck switch is found one open later. |
| A silence timeout of 4 round trips instead of 2 | None: with only narrowband radios, p50 rose from 25.9 to 28.1. Not kept. | |

The first version gained only 4 s of median. It missed every fault in the recloser's own zone, since the doubt about the recloser's position made the whole region wait for a report. It also took a zone's segment with no sensor for healthy.

**The pickups exposed an unsafe relay.** A switch passed a lockout from one side to the other if it had been closed at the loss. After a pickup, the backup's lockout thus reached the fault's zone,
and a grant opened a motor switch during the last shot. One of 90 storms showed it, and 700 fuzzed seeds with long dead times had not. A relay now needs both sides to be in the same outage.

## Stranded load that was fixed

| cause | evidence |
| --- | --- |
| The late events of a controller that still counted as silent were handled like closed marks, which froze the verdicts. | 4 of 30 seeds of `late-sequence-leaves-zone-unproved`, now none |
| A passage in the same reading as a loss also counted for the next shot. | 10 of 20 seeds of `late-shots-blame-first-zone`, now none of 30 |
| A lateral whose fuse may have blown stayed a suspect of an old failed test, and forbade every later untested close onto its zone. | One of 12 storms |
| A retest gave up after 1.5 s without reports. | 22 of 150 seeds of `retest-on-narrowband` interrupted the backup twice, now 4 |
| A segment that late reports showed as dead for a moment got the full cold load for 15 minutes. | Seven times in one derecho, where a pickup waited 14 minutes |
| The planner kept choosing a transfer through a stuck tie, which is never started. | Found by a tester, a model |

## The baseline against the result

`fenmark bench WORKLOAD --mode simulate --feeders N --runs 1 --seed S` ran for `611f79e5` and `2e8fc049` alternately, in three blocks of new seeds, on an idle 32-core AMD EPYC machine. The result includes every other change
between the two, such as the routes around a lost backhaul. Runs were stopped after 110 s, which **left out the baseline's costlier storms**, so its rows are not on quite the same seeds. No storm ran at full size.

| workload, feeders, first seed | commit | runs | p50 | p90 | p99 | over 45 s | avoidable | needless | promise 6 | runs with no violation | stranded kW a run (undecidable) | faults energized a run |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `hurricane`, 30, 91001 | baseline | 27 | 32.9 | 45.1 | 2,645 | 10.2% | 1.5% | 0.01 | 43 | 24 | 417 (308) | 1.0 |
| | result | 42 | 26.8 | 42.7 | 3,056 | 8.1% | 1.3% | 0.05 | 39 | 38 | 386 (324) | 1.0 |
| `derecho`, 50, 92001 | baseline | 29 | 33.0 | 84.8 | 1,942 | 17.4% | 2.6% | 0.02 | 173 | 17 | 2,028 (1,486) | 2.0 |
| | result | 30 | 27.0 | 55.5 | 1,776 | 13.3% | 2.3% | 0.10 | 40 | 24 | 1,455 (1,257) | 1.8 |
| `hurricane-peak`, 120, 93001 | baseline | 11 | 34.1 | 44.6 | 725 | 7.3% | 2.5% | 0.03 | 39 | 8 | 2,576 (2,235) | 5.9 |
| | result | 18 | 26.1 | 43.6 | 781 | 6.5% | 2.2% | 0.08 | 43 | 12 | 2,530 (1,991) | 9.4 |

The result's floors for p50 and p99 are 19.4 and 35.3, 16.7 and 40.6, and 17.7 and 44.0. It also had the unsafe relay above, and three plans that showed as applied late, which the baseline's runs did not.
The rise of the energized faults in `hurricane-peak` was not traced. A pickup by command counts a hidden fault on a lateral, and the reclose that it replaces does not.

## The other workloads

These ran only in virtual time, on a few seeds. None had a violation or stranded load.

| workload | runs, first seed | p50 | p99 | target | what sets the tail |
| --- | --- | --- | --- | --- | --- |
| `slow-switches` | 3, 94001 | 4.9 | 22.6 | p99 of 18: **missed** | 66 of the 71 slowest samples follow a hidden fault. With those at their floor, p99 would be 14.3. |
| `fibre` | 2, 1 | 0.26 | 0.78 | p99 of 0.35: **missed** | Hidden faults, the failover, and the silence timeout of 400 ms. The floor is 0.17. |
| `grid-loss --feeders 100` | 2, 95001 | 11.6 | 42.9 | Within 60 s: met by the count of samples, not checked by kW | The slowest sample took 60.6 s. |

## Unsafe cases that the longer dead times found

Two of 300 seeds of `fuzz --ordinary --practices --with long-dead-times,start-interlocks`, from 35000001, were unsafe. Neither has a pickup in a dead time, and both shrunk cases also fail at `38e36748`.
They became `early-open-mark-confirms-tag` and `command-opens-start-switch-in-loop`, which is [fixed](start-switch-opens.md).

## What stands in the way

**Promise 1 forbids a p99 of 45 s.** In the three workloads, 4.8, 6.3 and 4.1% of the samples took longer and are on segments that the auditor lists as undecidable. A quarter of the reclosers test the line, and each failed shot
may have met a second fault anywhere behind it. No switch without a line test may then supply those segments, and the first shot comes too soon for any cut. Only a tester on the backup helps, which under half of the feeders have.
The samples that are restored at all have a p99 of 51 to 62 s.

**The median is set by the segments that the last shot must pass.** In H, 31% of the samples lie between the recloser and the fault. They need the lockout and a motor's open: 28.7 s, or 34.8 s on narrowband. Another 11% were blocked
for a while, which leaves the whole sequence in their time, and 10% were never restored. That is half, so p50 falls below 25 s only by the design that was removed.

**The violations of promise 6 that were traced, and remain, are mostly behind a backup whose recloser is silent.** A close with no line test could connect a hidden fault, and three recloses would make four energizations.
Promise 1 forbids that, but the auditor derives no such history, so it counts the load as stranded. The final runs' violations were not traced one by one.

The levers for batteries and for blown fuses [were measured later](hurricane.md#each-design-by-itself).
