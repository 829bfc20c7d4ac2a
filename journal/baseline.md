# The baselines

Speed on an ordinary fleet is measured against the third baseline, and on the reference utility against the second. The first ran on an ideal plant, so its figures are not comparable.

## The third baseline

`611f79e5` is the first commit on which `hurricane` finished six seeds, and `hurricane-peak` three, with no violation of safety. Earlier commits were not searched.
Of those, `30cd4096` finished one `hurricane` and two `hurricane-peak` without one, and `00eb89a0` had 296 violations of promise 1 in one `hurricane-peak`.

The commands were `fenmark bench WORKLOAD --mode simulate --seed N` and `fenmark bench hurricane-peak --runs 1 --seed N`, with that commit's binaries, its auditor included.
Percentiles are pooled. Minutes, load and energized faults are means for a run. The last two columns total the violations of all runs.

| workload | seeds | `restore_s` p50 | p90 | p99 | floor p50, p99 | avoidable customer-minutes | stranded kW (undecidable) | faults energized | promise 6 | applied late |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `hurricane` | 85001 to 85005, 85008 | 31.5 | 57.3 | 4,805 | 26.7, 39.0 | 230,217 (1.3%) | 3,858 (2,916) | 7.8 | 128 | 1 |
| `hurricane-peak`, on real processes | 83001 to 83003 | 31.2 | 64.3 | 694 | 26.1, 36.5 | 473,747 (2.7%) | 37,378 (29,126) | 101.7 | 241 | 4 |
| `derecho` | 86001 to 86006 | 32.8 | 71.5 | 2,045 | 26.7, 53.8 | 102,707 (2.4%) | 7,197 (4,787) | 6.8 | 176 | 2 |
| `grid-loss` | 87001 to 87006 | 8.3 | 19.6 | 38 | 0.4, 11.6 | 19,541 (0.6%) | 202 (0) | 0 | 7 | 1 |

No row is a valid speed result, since each misses promise 6. A segment that is never restored counts with its whole wait, and such segments set each p99 but that of `grid-loss`.

- **Safety** excludes the time limits, and promise 4's 5 s, as `fuzz` does. Each plan that showed as applied late had a switch on a narrowband radio. They took 5.0 to 6.8 s.
- **Two more `hurricane` seeds were stopped unfinished**, for lack of time, and were not audited. So the row leans toward the cheaper storms. 85006 had reached about 7,200 of its 8,040 s after an hour,
  and had slowed to 2 virtual seconds a second, mostly in planning, for a cause that was not found. 85007 had run for 20 minutes. The finished ones took about 18 to 30 minutes each.
- **The machine was overloaded**: one 32-core AMD EPYC virtual machine, shared with other work, at load averages of 60 to 130. The three real runs ran at the same time, for 26 minutes.
  Their leaders used 0.9 to 1.0 cores and 1.5 GiB, with single turns of up to 770 ms. Each lost its leader to the kill, and in one the successor then handed over by choice.
  Time this commit again before a comparison on real processes. Virtual time does not depend on the load.
- `611f79e5` has a search that can hang the leader after an election that proves nothing, which `11c4b0ce` bounds. No finished run met it.

**`ice-days` did not finish at full size.** One run reached 30 of its 72 hours in 22 minutes, with no violation of safety. [hurricane.md](hurricane.md#ice-days) has a shorter form of it.

## The second baseline

`888ad76` is the supervisor of `238b796` made to work on a plant that behaves like real equipment, before its redesign.
[late-sensors.md](bugs/late-sensors.md) has the changes. Every figure below comes from that commit's binaries, its auditor included.
The machines were 8-core AMD EPYC virtual machines, whose speed can differ by a factor of two.

### Real processes

`fenmark bench leader-kill --runs 1 --seed N` ran with seeds 71001 to 71006, each on its own machine. None had a violation or stranded load.
The pooled `restore_s` of their 17,067 samples has a p50 of 0.86, a **p99 of 3.42**, a p99.9 of 5.47 and a maximum of 20.1.
The runs' own p99 are 3.42, 4.26, 3.17, 3.02, 3.02 and 3.37.

`run --layout process` on 100 feeders (1,704 processes, 30 faults in a minute, seed 72001) had no violation and no stranded load.

### Virtual time

The command is `fenmark bench WORKLOAD --mode simulate --runs N --seed 70001`. Percentiles are pooled. Collector traffic and energized
faults are means for a run, and stranded load is that of the worst run. A row with fewer than 24 runs is noisier than the others.

| workload | runs | `restore_s` p50 | p99 | p99.9 | `outage_s` p99 | operations a fault | collector MB | faults energized | stranded kW | violations, in runs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 24 | 0.84 | 3.21 | 5.32 | 22.2 | 6.89 | 150 | 0.0 | 0 | none |
| `leader-kill` | 24 | 0.84 | 3.24 | 5.45 | 22.3 | 6.87 | 151 | 0.0 | 0 | none |
| `min-passage` | 24 | 0.83 | 3.07 | 4.70 | 26.3 | 4.81 | 149 | 0.0 | 0 | none |
| `burst` | 24 | 0.86 | 3.67 | 6.25 | 23.6 | 6.65 | 152 | 0.0 | 0 | none |
| `ice-storm` | 8 | 0.84 | 2.61 | 4.81 | 20.8 | 5.63 | 5,326 | 0.0 | 0 | none |
| `queries` | 24 | 0.84 | 3.17 | 5.05 | 22.2 | 6.88 | 150 | 0.0 | 0 | none |
| `steady` | 3 | - | - | - | - | - | 1,753 | 0.0 | 0 | none |
| `slow-mesh` | 24 | 2.52 | 12.86 | 20.23 | 29.6 | 6.67 | 139 | 0.0 | 4,609 | 11 in 11 |
| `collector-64` | 24 | 1.29 | 8.21 | 13.02 | 25.0 | 6.65 | 119 | 0.0 | 0 | none |
| `collector-19` | 24 | 4.75 | 38.48 | 59.82 | 48.0 | 6.29 | 51 | 0.0 | 2,032 | 19 in 14 |
| `crowded-collector` | 24 | 0.93 | 5.50 | 7.21 | 20.6 | 6.97 | 4 | 0.0 | 0 | 24 in 24 |
| `sparse` | 24 | 1.17 | 11.31 | 102.28 | 27.6 | 8.51 | 154 | 8.5 | 6,054 | 364 in 23 |
| `no-line-tests` | 24 | 0.93 | 37.63 | 118.36 | 22.8 | 4.67 | 153 | 22.1 | 16,502 | 552 in 24 |
| `protective-line-tests` | 24 | 0.90 | 52.11 | 126.49 | 23.8 | 5.30 | 153 | 12.1 | 20,196 | 651 in 24 |
| `slow-switches` | 24 | 8.24 | 26.34 | 40.75 | 41.8 | 6.17 | 192 | 0.0 | 0 | 2 in 1 |
| `large` | 6 | 0.84 | 3.18 | 6.00 | 26.6 | 7.22 | 6,279 | 0.0 | 0 | none |
| `large-steady` | 3 | - | - | - | - | - | 1,152 | 0.0 | 0 | none |
| `six-faults` | 24 | 0.85 | 3.64 | 7.04 | 20.2 | 4.39 | 1 | 0.0 | 0 | none |
| `six-faults`, on one imported large feeder | 24 | 3.87 | 22.83 | 27.54 | 38.5 | 34.39 | 6 | 0.0 | 0 | none |

Virtual time charges nothing for CPU, so no row shows the leader's limit. Three workloads have no figures. In 21 minutes on a loaded 32-core machine,
one simulation of `blackout` reached 13.9 s of virtual time, and one of `blackout-2s` 5.0 s. `million` was not tried.

A row with violations is no valid speed result. It only records where that workload stood.

- `slow-mesh` and `collector-19` break promise 4, and strand load in some runs. `collector-19` also answers `unknown` for 44% of the states.
- `crowded-collector` breaks promise 7 in every run, with 22% of the states unknown.
- `sparse`, `no-line-tests` and `protective-line-tests` break only promise 6. A segment that is never restored counts with its whole wait, and that
  sets their tails. In `no-line-tests` with seed 70001, 35 of the 45 stranded segments needed a line test.
- `slow-switches` exceeds a time limit twice in one run.

### Randomized simulation

`fenmark fuzz --single-fault --seed 60000001 --seeds 20000` fails one seed, 60002129. On the slow mesh, a breaker's result is lost for 3 s, its close is
inferred from a neighbour's voltage, and the plan is reported as failed, since another silent switch might have been closed by hand. That breaks promise 4.

`fenmark fuzz --seed 50000001 --seeds 60000` fails 107 seeds.

| promise | seeds | finding | example |
| --- | --- | --- | --- |
| 6 | 45 | A healthy segment is stranded as `faulted`. | 50002703 |
| 6 | 6 | It is stranded as `unproved`. | 50001903 |
| 6 | 4 | It is stranded as `no_path` (2), `failed_line_test` or `unreported_line_test`. | 50001481 |
| 6 | 15 | A segment passes its time limit and is never restored. | 50004575 |
| 6 | 3 | A fault is isolated late. | 50044530 |
| 1 | 15 | A line test fails against a located fault. | 50001014 |
| 1 | 1 | A close energizes a shown fault. | 50034213 |
| 7 | 10 | A majority refuses more than 5% of the queries. | 50005906 |
| 7 | 2 | Too many states are unknown, or the version does not rise with a position. | 50000483, 50037237 |
| 4 | 4 | A plan whose steps were reached is reported as failed (3), or as applied too late. | 50023079 |
| none | 2 | A plan closes a switch that was opened by hand. | 50020054 |

In 393 seeds it excuses stranded load by the cause that the supervisor states: `unproved` in 208, `held` in 141, `unheard` in 27, `faulted` in 19 and
`switch_in_doubt` in 2. A seed can have two causes. Later commits excuse nothing in that way, so compare their failures with both counts.

Ten regression cases were on the list of open failures. Three tests failed at this commit besides: the quick fuzz set at seed 13 (the refusals above),
`measured-load-of-unseen-closed-tie` under the reference conditions, and two stories of a mode change whose own timing raced, which `2cf6baa` corrects.

## The first baseline

`fcc1918`, tagged `baseline`, is the first commit that plays a storm from start to finish on real processes
and in virtual time, and audits it.

### Its figures

On an 8-core AMD EPYC virtual machine, with 1,500 feeders, 12,000 switches and the default storm, which kills the leader.

| command | seed | `restore_s` p50 / p99 / max | `stranded_kw` | violations |
| --- | --- | --- | --- | --- |
| `run --layout packed`, 400 faults in 2 min | 22 | 0.747 / 3.72 / 5.79 | 0 | none |
| | 23 | 0.743 / 3.68 / 6.48 | 0 | none |
| | 24 | 0.727 / 3.63 / 5.68 | 0 | one repeated line test; one false report of promise 4 by that commit's auditor |
| | 124 | 0.722 / 3.18 / 4.39 | 0 | none |
| | 125 | 0.715 / 1.97 / 3.44 | 0 | one of promise 4, not examined |
| | 126 | 0.722 / 3.51 / 6.75 | 0 | none |
| `simulate`, 400 faults in 90 min | 1 | 0.705 / 1.88 / 5.79 | 0 | none |

The simulation took 9 min 55 s, and two runs gave identical traces.

### Later commits on the same storms

Each ran after the baseline, on the same machine. None had a violation or stranded load.

| commit | seeds | p50 | p99 |
| --- | --- | --- | --- |
| `d803f60` | 22, 23, 24 | 0.706, 0.729, 0.703 | 2.59, 2.59, 2.19 |
| `6f2ca4e` | 124, 125, 126 | 0.699, 0.697, 0.704 | 2.59, 1.85, 2.34 |
| `6437d0e` | 2712, 2713, 2714 | 0.716, 0.719, 0.720 | 2.24, 1.78, 2.17; the baseline gave 3.26 with a violation, 2.45 and 3.82 |
| `df18c4a` | 2732, 2733, 2734 | 0.715, 0.712, 0.711 | 1.87, 1.75, 1.70; the baseline gave 3.04 with a violation, 2.83, and 2.96 with two |

The median was near the floor from the start. [hidden-faults.md](hidden-faults.md) has the changes to the tail.

### The benchmark on earlier commits

`fenmark bench` on real processes, on 8-core machines: the p99 of three runs, and the first seed. None had a violation or stranded load.
The last two commits differ by one small change, so their difference shows how much a set of three runs varies.

| workload | `9bc1579` | `6437d0e` | `df18c4a` |
| --- | --- | --- | --- |
| `peak` | 2.06, 2.16, 2.30 (655460565) | 1.77, 2.04, 2.33 (343930228) | 1.66, 1.87, 2.16 (464114480) |
| `leader-kill` | 1.84, 2.19, 2.38 (173636117) | 1.56, 2.03, 2.45 (951336978) | 1.68, 1.75, 1.96 (969518689) |
| `min-passage` | 2.12, 2.18, 2.34 (640523674) | 1.92, 2.03, 2.19 (660774663) | 2.09, 2.24, 2.34 (577853627) |
| `burst` | 1.92, 2.56, 2.86 (540696187) | 2.67, 2.80, 3.04 (805687760) | 2.30, 2.52, 2.81 (36568726) |
| `slow-mesh` | 6.97, 7.05, 8.30 (606148967) | 4.77, 5.39, 6.64 (138040898) | 4.70, 5.17, 6.55 (3455982) |

At `6437d0e`, `bench peak queries --seed 855578581` gave a query p99 of 7.8, 9.2 and 21.3 ms, and `unknown` 0.070, 0.100 and 0.107%.
