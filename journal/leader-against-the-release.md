# The leader against the release

This compares `3901b624` with the release `ec8eac45` on real processes. In `blackout`, p99 halved and no plan showed late, but the target of 10 s is still missed.
Restoration in the two smaller storms did not change. **The leader uses more CPU in all three**, and 8% more memory in `blackout`.

## Method

Both commits were built with `go build -o bin/ ./cmd/...`, and ran alternately on an idle 32-core machine (a virtual AMD EPYC), with their files on `/dev/shm` and no warm-up.
Each commit audited its own runs. The two differ by many changes, so no single change is measured.

```sh
fenmark bench blackout --runs 1 --seed 910277 --json --out .
taskset -c $CORES fenmark bench leader-kill --runs 1 --seed $SEED --json --out .
taskset -c $CORES fenmark bench collector-19 --runs 1 --seed $SEED --json --out .
```

`blackout` ran alone and to its end, three times for each commit. **Its seed is the one that [the leader's work](dividing-the-leader.md#result) was tuned on**; that entry has two other seeds.
The smaller storms ran six at a time, three seeds of each, each pinned to five cores. The commits alternated for seeds 640101 to 640103, and again for 640104 to 640106. Those seeds are new.
Their `samples.json` were pooled by nearest rank.

All 30 runs had no safety violation, no stranded load, and only the election that the kill causes. No list of violations was truncated. Times are in seconds unless stated.

## `blackout`

| | `ec8eac45` | `3901b624` |
| --- | --- | --- |
| `restore_s` p50 | 10.57, 9.69, 8.86 | 4.13, 3.94, 3.59 |
| p90 | 24.23, 23.88, 21.04 | 11.17, 10.38, 9.77 |
| p99 | 31.79, 32.92, 30.06 | 17.06, 16.01, 15.98 |
| p99.9 | 36.27, 40.08, 37.60 | 25.66, 22.93, 24.81 |
| scenario time at which 99% of the restorations were done | 53.1, 53.0, 50.5 | 39.7, 38.2, 38.4 |
| scenario time of the last restoration | 71.2, 72.3, 73.9 | 56.4, 55.7, 53.1 |
| plans shown as applied late, which were the only violations | 362, 95, 195 | 0, 0, 0 |
| first close after the kill | 0.62, 0.54, 0.54 | 0.50, 0.50, 0.43 |
| a query's p99, ms | 299, 278, 250 | 13.7, 13.3, 12.1 |
| queries refused, of 1,946 | 95, 66, 66 | 66, 65, 64 |
| longest turn, ms | 944, 439, 455 | 428, 453, 449 |
| leader's cores, mean of the run | 2.27, 2.25, 2.22 | **2.56, 2.47, 2.45** |
| leader's cores in the 10 s after the kill | 3.0, 3.3, 3.4 | **4.6, 4.8, 4.8** |
| leader's MiB | 2,316, 2,297, 2,290 | **2,456, 2,503, 2,473** |

The 24,000 faults, divided by the time at which 99% of the restorations were done, give 450 to 475 faults a second for the release, and 600 to 630 now.
The longest turn follows the failover, and did not improve. The exception is the release's 944 ms, which came after the storm.

## The smaller storms

Each cell is the release, then `3901b624`. No run had a violation. Turns under 40 ms are not recorded.

| workload | seed | p50 | p99 | first close | query p99, ms | leader's cores | MiB | longest turn, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `leader-kill` | 640101 | 0.87, 0.86 | 1.84, 2.05 | 0.30, 0.30 | 6.9, 3.4 | 0.44, 0.52 | 228, 227 | 136, 108 |
| | 640102 | 0.87, 0.87 | 2.45, 2.45 | 0.32, 0.30 | 6.2, 3.4 | 0.44, 0.54 | 227, 229 | 153, 96 |
| | 640103 | 0.86, 0.86 | 1.73, 2.16 | 0.28, 0.33 | 5.8, 3.6 | 0.43, 0.53 | 225, 227 | 155, 96 |
| | 640104 | 0.88, 0.87 | 2.85, 2.61 | 0.34, 0.29 | 6.4, 3.2 | 0.45, 0.52 | 231, 239 | 94, 84 |
| | 640105 | 0.87, 0.86 | 2.30, 2.27 | 0.42, 0.25 | 8.2, 2.6 | 0.46, 0.52 | 233, 236 | under 40, 44 |
| | 640106 | 0.85, 0.86 | 2.33, 2.36 | 0.32, 0.30 | 6.7, 3.1 | 0.43, 0.50 | 221, 226 | 150, 135 |
| | pooled | 0.87, 0.86 | 2.32, 2.30 | | | | | |
| `collector-19` | 640101 | 2.08, 2.08 | 6.16, 5.97 | 0.35, 0.38 | 5.2, 2.9 | 0.37, 0.46 | 230, 236 | 157, 103 |
| | 640102 | 2.06, 2.12 | 5.31, 5.24 | 0.54, 0.43 | 5.7, 3.4 | 0.37, 0.46 | 233, 237 | 113, 102 |
| | 640103 | 2.06, 2.04 | 7.24, 6.78 | 0.59, 0.59 | 5.0, 3.0 | 0.36, 0.46 | 231, 235 | 155, 116 |
| | 640104 | 2.09, 2.11 | 6.49, 7.03 | 0.43, 0.53 | 5.4, 2.8 | 0.38, 0.44 | 232, 244 | 136, 101 |
| | 640105 | 2.15, 2.14 | 7.53, 8.02 | 0.31, 0.43 | 5.9, 2.8 | 0.38, 0.44 | 234, 242 | 59, 60 |
| | 640106 | 2.06, 2.06 | 5.21, 5.69 | 0.51, 0.47 | 5.9, 2.7 | 0.38, 0.43 | 227, 230 | 171, 111 |
| | pooled | 2.08, 2.09 | 6.47, 6.36 | | | | | |

The pooled p99.9 is 3.67 and 3.72 in `leader-kill`, and 9.55 and 9.78 in `collector-19`. The changes of p99 have both signs, and are smaller than the spread between seeds.
A query's p99 about halved. **The leader's CPU time rose in all twelve pairs, by 13 to 28%.** The cause was not traced.
