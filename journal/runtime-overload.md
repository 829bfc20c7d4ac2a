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

A storm of 1,500 faults in 2 s gave no result: the simulated plant tripped over 250 ms late, which fails the run.

## Joined outages

The joined area was still planned as a whole, in one Step: 0.1 to 0.6 s, which spent the budget of [busy notices](bugs/runtime-stalls.md) and caused the elections.
I blamed the ties, and was wrong. Switches often joined fewer than a hundred segments of an area of thousands. The rest came from a shared plan, which never ended because
it was always amended, and from competitors for capacity, which were registered as one list.

One `simulate` of 3,000 faults in 20 s, seed 1, with a timer around the planning of an area:

| change | largest area | time in plannings over 10 ms | longest |
| --- | --- | --- | --- |
| none | 4,443 | 118 s | 159 ms |
| End an area at an isolated fault (stopped early) | 3,700 by 20 s, against 3,722 | | |
| In a large area, separate plans for each connected part (stopped early) | 2,474 | over 156 s | 121 ms |
| **That, and no competitors if the joint area would exceed 256 segments** | 1,438 | 16 s | 90 ms |

Separate plans alone made it worse, since each small area then pulled in the whole list of competitors.
On real processes (`bench peak --seed 3 --faults 3000 --duration 20s --tail 45s`, one run each, no violation, nothing stranded):

| code | `restore_s` p50 / p99 / max | elections | leader's memory |
| --- | --- | --- | --- |
| before | 1.19 / 7.8 / 16.2 | 2 | 239 MiB |
| after | 1.04 / 6.7 / 11.8 | 0 | 191 MiB |

The cost: above 256 segments, capacity goes to the outage that was planned first, and not to the one with the most weight.
Segments that switches do join were still planned in one Step, 1,292 of them here.

## A blackout at 120,000 controllers

`fenmark bench large --runs 1 --seed 3 --faults 24000 --duration 20s`, with the leader killed: 180 times the headroom target's rate. One run a row, on one 32-core machine.
It failed in three different ways, each hidden by the one before. Each row includes those above it.

| change | operations by 45 s | outcome |
| --- | --- | --- |
| none | | Turns of 0.4 s and 15 elections; 12,900 MW still stranded at 120 s. |
| An area holds at most 512 joined segments, or else one incident | 36,098 | No long turn, but switching stopped at 45 s. Statuses waited over 1.5 s in a full queue, so 38,500 controllers counted as silent, and 45,000 polls a second kept it full. |
| A turn takes in statuses for up to 3 times its planning time, and silent controllers share 5,000 polls a second | 42,676 | 150 operations a second. A fifth of the loop re-examined plans that awaited planning. |
| Such plans wait, and periodic reviews yield to events | 47,783 | 230 a second. An area waited 7 s for its turn, by when the timestamp that it had polled for was stale again. |
| **That answer advances its plan directly, and a backlog ends joint planning** | 51,320 | 330 a second, and done at about 100 s. |

The last run had no further election, nothing stranded, p50 7.1 s, p99 81 s and a maximum of 91 s. A repeat at 8299808 gave 8.3, 90 and 100 s.
It broke promise 6's time limits 7,284 times and promise 4's deadline once, and no other promise.
Taking in 80,000 statuses a second uses half of the loop's thread, so that is the next limit.

At 12,000 controllers, the bound alone halved the CPU time of simulating 4,000 faults in 20 s (20 to 9.5 minutes for three seeds), and the median p99 went from 4.57 to 4.35 s.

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
