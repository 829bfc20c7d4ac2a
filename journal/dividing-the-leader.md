# Dividing the leader's work

## Problem

In `fenmark bench blackout --runs 1 --seed 910277` the leader handled about 500 faults a second on 2.4 of 32 cores, and p99 was 34 s. The target is 10 s, and the aim 3,000 faults a second.
**Both are missed.** [The result](#result) has the figures.

## Roofline

At 3,000 faults a second the loop has 0.33 ms for each. A profile of a real leader at half size, on a loaded machine, had 10 s of serial CPU time and 27 s on the workers. Waiting for the workers added over half to the serial time.

| serial work | share |
| --- | --- |
| releasing, of which the admission check is half | 25% |
| recording statuses and heartbeats | 14% |
| recording sections | 12% |
| applying decisions | 9% |
| decoding and applying the log | 8% |
| sending commands; examining passages; recording verdicts; encoding; queueing reports | 4% each |

## Designs

**A draft for each region was not built.** What follows is an estimate from that profile and from the code, not a measurement.

- The stages keep about 45 maps and a dozen queues of timers, which every region would share. Their walks have no bound, so no static partition proves that two regions touch nothing in common.
  A guard on each access would need a rollback of all of those, or a new term at each conflict.
- A close reads every feeder of its source, and an area its backups' sources. With a margin of two substations, the 1,159 of this network give about 18 regions at a time, and a storm is in few of them.
- It would divide the two thirds of the serial time that write the draft, by about four. The rest, and the waits, would stay. Against the design below, that gains about 1.3 times.

**Built: workers compute, and the loop checks what they read.** `State`'s accessors note the switches and segments that a worker reads, and the draft those that are written.
A result is used only while the two sets are disjoint, so it equals the serial one. Any other change of the draft outdates every result.
The admission check uses that. Two closes that share a source, a limit or a dead section read each other's switch, so the second is checked again in the next wave.

`TestResultWithUnchangedReadSetIsStillCurrent` calls every accessor by reflection. With `fuzz --with small-thresholds` the leader repeats each check that it uses, and fails if the two differ.

## How it was measured

The **model** is `simulate` with the CPU time of the leader's thread measured in each turn, and each parallel stage counted as its tasks' schedule on 16 workers. Its open loop has a turn at a fixed interval.
Its closed loop charges each turn a multiple of that time. It has no wait for a commit, so its latencies are too long. It was a patch at build time, and is not in the tree.
Unless a row says otherwise it ran once, on a loaded machine. Real runs are `blackout` with seed 910277 and a tail of 20 or 25 s, on an idle 32-core machine, under a CPU profile.

| commit | what it gains by itself |
| --- | --- |
| Examine passages on workers, and give the judge shorter tasks | 1,000 feeders, open loop: the wait for the judge fell from 516 to 331 ms, and the loop from 2.57 to 2.42 ms a fault. The trace is identical. |
| Plan as many areas in a turn as its reports make due | 3,000 feeders, closed loop at half speed: p50 fell from 4.1 to 2.9 s, and p99 from 14.4 to 11.3 s. It makes 27% more decisions. |
| Check the closes of many due plans on workers | 6,000 feeders, open loop: releasing took 1,180 ms, and takes 510 ms and a wait of 314 ms, for 7% more commands. The workers spend 3.5 s, since two checks in three are outdated or unused. |
| Let decisions of a round conflict only at the sources that they load | 7,500 feeders, closed loop at half speed, idle machine: p50 fell from 5.1 to 3.5 s, p99 from 23.1 to 21.5 s, and the discarded decisions from 11,762 to 10,438. |
| Take a large batch of statuses in the order of the model | 3 to 4% of the serial time, in two comparisons. That is near the noise. |
| Reserve huge pages for the heap of a storm | Real, one run each: p50 fell from 4.2 to 3.9 s, p99 from 27.5 to 25.1 s, and the longest turn from 811 to 376 ms. The leader's memory rose by 5%. |
| Defer no report of a switch that a plan is moving | Real, one run each: p99 fell from 25.1 to 20.1 s, and p50 rose to 5.0 s. [No plan showed late](bugs/blackout-applied-late.md) in that run. |
| Decode the leader's large entries while they are replicated | Decoding was 3% of the serial time. Not timed apart. |
| Write the replica's log records in batches | Waking the writer was 1.4% of the serial time. Logging still takes 3 to 4%, so no gain is shown. |
| Record what a worker reads of the draft | `HasChanges` and `PutPlan` were 1.5% each. The cost of the accessors' extra branch was not timed. |

## What failed

- **The first waves gained nothing.** Half of the checks were outdated, and their plans found that out only after all the cheaper conditions. The test now comes first.
- **No order of work shortened the p99.** In the closed loop at 7,500 feeders it stayed between 22.9 and 25.3 s, against 21.5 s, with each of these: the oldest outage first for 60 s, that with a quarter of the reports in a turn,
  with a pause of 800 ms between an area's decisions, with rounds four times as large, or with the overload's limits after 0.5 s. The loop's time for a fault was 1.45 ms in all of them.
- **Deferring no report beside a suspect of a failed test** was meant for the slowest restorations. On real processes p99 went from 22.4 to 19.0 s for one seed, and from 25.0 to 29.0 s for another, whose run waited longer for the host. It was not kept.
- I expected most discarded decisions to come from a shared source. The narrower rule removed only a ninth of them.

## Result

`fenmark bench blackout --runs 1 --tail 30s --seed SEED` at `31162a3a`, on an idle 32-core machine. That commit also has the other work on the stages since `8cbb2449`.
The earlier figures are of seed 910277 with the whole tail: a p99 of 34.1 to 34.5 s, and 157 to 337 plans shown late. They were not run alternately with these. Only the first seed was used while tuning.

| seed | p50 | p90 | p99 | plans shown late | safety violations | stranded at 50 s, kW | longest turn, ms | leader's cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 910277 | 4.8 | 14.2 | 22.4 | 1 | 0 | 2,682 | 891 | 3.8 |
| 447101 | 6.4 | 16.3 | 25.0 | 0 | 0 | 1,561 | 470 | 4.0 |
| 991203 | 4.2 | 13.6 | 20.3 | 0 | 0 | 8,992 | 532 | 4.2 |

The loop was still busy at 50 s, so these give no rate of faults. In the model it takes about 1.45 ms for a fault under overload, which is 700 a second.

## What stands in the way

- **The serial profile is still flat.** Of 9.5 s, releasing takes 1.6, recording statuses 1.5, recording sections 1.1, applying decisions 1.0, sending 0.9, and applying the log 0.5. Most of it is cache misses and allocation.
- **Waiting for the workers takes 45% of the loop's time:** 2.2 s in 5 s, in about 830 stages. Their longest tasks account for 1.2 s. A stage of short tasks takes 0.5 to 1.4 ms beyond its longest one,
  probably since Go wakes its threads one after another. A pool that wakes them together was not tried.
- **A fault takes about 10 decisions, 17 examinations and 12 polls** in the model. Each is cheap, and only fewer of them would give the further factor of three or more.
- **The slowest restorations have about eight operations in series,** in the search for a hidden fault, and each waits for several turns of 0.2 s and for its region.
