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

The median was near the floor from the start. [hidden-faults.md](hidden-faults.md) has the changes to the tail.
