# How long to wait for a silent controller

## Problem

The leader plans around a controller that has not answered a poll or a command for the longer of `minSilenceTimeout` and `silenceRoundTrips` round trips
(`internal/supervisor/contact/silence.go`). A long timeout delays every restoration beside a dead radio. A short one takes a lost datagram for a dead radio,
and opens switches further out than needed. The timeout decides only what to wait for.

## Measurements

Commit bbe0525, with `SILENCE_MS` and `SILENCE_ROUND_TRIPS`. Ten simulated storms a row, pooled; [radio pacing](radio-pacing.md#method) has the method and the columns.
Silences counts the times that a controller was declared silent.

| workload | timeout | `restore_s` | no hidden | outage | unknown | silences | operations | V |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 200 ms, 2 | 0.706 / 0.89 / 2.04 | 0.703 / 0.82 / 1.41 | 1.44 / 24.4 | 0.027% | 4,798 | 18,270 | 0 |
| | **400 ms, 4** | 0.704 / 0.90 / 2.14 | 0.701 / 0.81 / 1.40 | 1.45 / 24.5 | 0.026% | 1,288 | 18,155 | 0 |
| | 800 ms, 8 | 0.703 / 0.91 / 2.33 | 0.699 / 0.82 / 1.70 | 1.46 / 24.4 | 0.028% | 1,138 | 18,244 | 0 |
| `burst` | 200 ms, 2 | 0.709 / 1.06 / 2.55 | 0.705 / 0.87 / 1.82 | 1.67 / 26.5 | 0.186% | 5,284 | 20,420 | 0 |
| | **400 ms, 4** | 0.712 / 1.13 / 2.62 | 0.707 / 0.87 / 1.67 | 1.67 / 26.4 | 0.169% | 1,704 | 20,313 | 0 |
| | 800 ms, 8 | 0.712 / 1.14 / 2.73 | 0.707 / 0.86 / 2.07 | 1.69 / 26.4 | 0.159% | 1,555 | 20,352 | 0 |
| `slow-mesh` | 400 ms, 2 | 1.911 / 4.15 / 10.21 | 1.748 / 3.35 / 5.17 | 3.31 / 31.5 | 1.00% | 5,615 | 17,987 | 0 |
| | **400 ms, 4** | 1.888 / 4.11 / 9.16 | 1.753 / 3.34 / 5.73 | 3.25 / 29.9 | 1.01% | 2,020 | 17,712 | 0 |
| | 400 ms, 8 | 1.850 / 4.01 / 10.15 | 1.725 / 3.30 / 5.90 | 3.25 / 30.0 | 0.96% | 1,725 | 17,771 | 1 |

The shortest timeout looked slightly better on the reference radio, so it was run again on seeds 201 to 210.

| workload | timeout | `restore_s` | no hidden | outage | unknown | silences | operations | V |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 200 ms, 2 | 0.707 / 0.90 / 2.18 | 0.703 / 0.83 / 1.42 | 1.43 / 23.7 | 0.051% | 4,843 | 17,932 | 0 |
| | 400 ms, 4 | 0.704 / 0.91 / 2.38 | 0.702 / 0.83 / 1.53 | 1.44 / 23.8 | 0.032% | 1,343 | 17,829 | 0 |
| `burst` | 200 ms, 2 | 0.708 / 0.99 / 2.50 | 0.705 / 0.87 / 1.76 | 1.58 / 26.9 | 0.167% | 5,271 | 20,144 | 0 |
| | 400 ms, 4 | 0.708 / 0.99 / 2.54 | 0.704 / 0.86 / 1.70 | 1.56 / 26.9 | 0.162% | 1,637 | 20,063 | 1 |

## What failed

- With 2 round trips on the slow mesh, 2,265 kW were stranded over the ten runs. The cause was not traced.
- Both violations are repeated line tests. The one on the slow mesh is the unheard recloser of [radio pacing](radio-pacing.md#the-slow-mesh), which other
  settings hit on the same seed. The one in `burst` (seed 207) was not traced; it predates the fixes listed there.
- I expected this timeout to set the tail. Hidden faults do, and a factor of four moves p99 by only 0.2 to 0.3 s.

## Choice

400 ms and 4 round trips stay. Doubling them adds 0.3 to 0.4 s to the p99 without hidden faults. Halving them lowered the pooled p99 in all four comparisons,
by 0.04 to 0.2 s, but not consistently without hidden faults. About 70% of its silences are false, it makes 0.5% more operations, and it was worse on the slow mesh.
The leader's own delays, which simulation omits, would also take a larger share of a shorter timeout.
