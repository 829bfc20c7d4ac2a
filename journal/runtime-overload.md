# Past the breaking point

## Problem

An overloaded supervisor must slow down, stay safe, and recover. I overloaded it in two ways, at 12,000 controllers on real processes,
with seed 3, one run each, state on tmpfs, on a shared 32-core VM (load average 20 to 80). The reference peak is 3.3 faults a second.

## Too many faults

`fenmark bench peak --seed 3 --faults N --duration D --tail T`

| storm | code | `restore_s` p50 / p99 / max | elections | stranded | violations |
| --- | --- | --- | --- | --- | --- |
| 1,000 in 20 s | before the fixes | 1.05 / 7.1 / 10.6 | 1 | 0 | none |
| 3,000 in 20 s | before the fixes | 1.91 / 43.6 / never | 10 | 1,465 MW | promises 4 and 7 |
| 3,000 in 20 s | fixed, tail of 30 s | 1.21 / 10.9 / 18.0 | 3 | 2.2 MW | none |
| 3,000 in 20 s | fixed, tail of 100 s | 1.16 / 12.0 / 22.6 | 5 | 0 | none |
| 6,000 in 15 s | fixed, tail of 70 s | 0.69 / 16.7 / 25.3 | 6 | 0 | none |

The second row was a livelock, and it had not ended 30 s after the last fault. With about two faults a feeder, the dead areas join through their ties into
one, which has a single large plan. One Step then took up to 15 s. Its leader was deposed, and the next began the same Step.

| fix (in d913ff0) | cost removed | longest turns after it | operations by 30 s |
| --- | --- | --- | --- |
| none | | 15.7 s | 4,139 |
| Decide once for each plan whether it serves an advisory feeder. Share unchanged steps and segments between versions of a plan, and log one version in each entry. | each release scanned steps × segments: 76% of the loop | 1.4 s | 5,539 |
| Look for competitors only outside the area, once for each plan, and share their lists. | sources × segments × steps: 62% of the loop | 0.2 to 0.3 s | 7,536 |

The fixed rows are eb92ae7 with those two changes. Switching ended about 30 s after the last fault in both long runs.
Repeated at d803f60, 3,000 in 20 s gave 1.10 / 9.5 / 23.5 s, 2 elections, nothing stranded and no violation.

What remains is that the joined area is planned as a whole, in one Step: 0.1 to 0.6 s, which spends the budget of [busy notices](runtime-stalls.md) and
causes the elections. That cost grows with the area, so a blackout of this density at 120,000 controllers would probably livelock again; it was not run.
Ending an area at an isolated fault would remove the cause. It changes which plan owns which step, and was not tried.

A storm of 1,500 faults in 2 s gave no result: the simulated plant tripped over 250 ms late, which fails the run.

## Too little CPU

`fenmark bench peak --seed 3 --duration 60s --faults 200`. From 15 to 45 s, `taskset` puts the three replicas on one CPU, with busy loops in sessions of their own.

| busy loops | cores used by the busiest replica | `restore_s` p50 / p99 | query p99 | elections | stranded | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 0.24 | 0.69 / 2.0 | 5 ms | 0 | 0 | none |
| 2 | 0.21 | 0.70 / 2.2 | 13 ms | 0 | 0 | none |
| 7 (three runs) | 0.09 to 0.11 | 0.94 to 1.44 / 2.5 to 8.9 | 340 to 530 ms | 0 to 3 | 0 | none |
| 27 | 0.03 | 5.8 / 29.8 | 10 ms, of those answered | 5 | 0 | promise 4, twice |

The leader needs less CPU as it gets less, because its batches grow. It breaks near 0.1 core. At 0.03 it finished no plan for 30 s; the bounded queues dropped
heartbeats and relays, memory stayed at 114 MiB, and late commands expired. It applied 103 plans in the 5 s after the CPU came back. The two violations are of
promise 4's deadline: two plans were reported as applied more than 5 s after their last step. No safety check failed in any run.
