# The baseline

`fcc1918`, tagged `baseline`, is the first commit that plays a storm from start to finish on real processes
and in virtual time, and audits it. All later speed is measured against it.

## Its figures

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

## Later commits on the same storms

Each ran after the baseline, on the same machine. None had a violation or stranded load.

| commit | seeds | p50 | p99 |
| --- | --- | --- | --- |
| `d803f60` | 22, 23, 24 | 0.706, 0.729, 0.703 | 2.59, 2.59, 2.19 |
| `6f2ca4e` | 124, 125, 126 | 0.699, 0.697, 0.704 | 2.59, 1.85, 2.34 |
| `6437d0e` | 2712, 2713, 2714 | 0.716, 0.719, 0.720 | 2.24, 1.78, 2.17; the baseline gave 3.26 with a violation, 2.45 and 3.82 |
| `df18c4a` | 2732, 2733, 2734 | 0.715, 0.712, 0.711 | 1.87, 1.75, 1.70; the baseline gave 3.04 with a violation, 2.83, and 2.96 with two |

The median was near the floor from the start. [hidden-faults.md](hidden-faults.md) has the changes to the tail.

## The benchmark on earlier commits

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
