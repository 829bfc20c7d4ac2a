# Who isolates, and what releases a close

## Problem

A close must wait for the opens that isolate the fault. Each uplink hop on that path costs 60 ms at the median, and a peer hop 30 ms.
A model of the radio alone, for one fault, put three designs at a p50 of 841, 738 and 662 ms from the fault.

| design | code |
| --- | --- |
| 1. The supervisor opens and closes. | bbe0525, with `GRANTS_ISOLATE=0` |
| 2. Peers isolate, and the supervisor closes after it reads the opens back. | 4d5f2f0, the base |
| 3. Peers isolate, and a committed close waits at its controller for a notice that the opens are done. | ea1012f |

In design 3, admission counts a released open as open, and the close names it as a prerequisite. Both commands carry a key for the link between
the two controllers, which need not be adjacent. The opening controller sends an authenticated notice with its command's epoch once its switch is
open and idle. If the leader reads the open back first, its next copy of the close omits that prerequisite. The close expires as any other.

## Measurements

Ten simulated storms a row, pooled; [radio pacing](radio-pacing.md#method) has the method and the columns. `restore_s` counts from the trip, 80 ms after the fault.

| workload | design | `restore_s` | no hidden | outage | `isolate_s` p50 | unknown | expired commands | V |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 1 | 0.854 / 1.07 / 2.41 | 0.849 / 1.01 / 1.58 | 1.62 / 24.7 | 0.376 | 0.034% | 21 | 0 |
| | **2** | 0.704 / 0.90 / 2.14 | 0.701 / 0.81 / 1.40 | 1.45 / 24.5 | 0.231 | 0.026% | 18 | 0 |
| | 3 | 0.691 / 0.89 / 2.09 | 0.688 / 0.81 / 1.52 | 1.42 / 24.5 | 0.231 | 0.042% | 30 | 0 |
| `burst` | 1 | 0.869 / 1.34 / 3.02 | 0.860 / 1.05 / 1.95 | 1.88 / 27.0 | 0.386 | 0.131% | 24 | 0 |
| | **2** | 0.712 / 1.13 / 2.62 | 0.707 / 0.87 / 1.67 | 1.67 / 26.4 | 0.230 | 0.169% | 17 | 0 |
| | 3 | 0.696 / 1.07 / 2.58 | 0.691 / 0.85 / 1.73 | 1.66 / 26.4 | 0.231 | 0.164% | 30 | 0 |
| `slow-mesh` | **2** | 1.888 / 4.11 / 9.16 | 1.753 / 3.34 / 5.73 | 3.25 / 29.9 | 0.232 | 1.01% | 31 | 0 |
| | 3 | 1.838 / 3.78 / 8.04 | 1.705 / 3.26 / 4.91 | 3.13 / 29.7 | 0.232 | 0.97% | 122 | 4 |

Local isolation is worth 150 ms, more than the model's 103. Design 3 is worth 13 to 16 ms, against the model's 76, although 4,179 closes in `peak` were conditional.
The likely reason: the model needs one report before the leader can act, and the real leader needs the slowest of several. By then the local opens
are nearly done, and their read-back is close behind. Design 3 helps most in the search for a hidden fault on a slow radio, where the opens are the supervisor's own.

## What failed in design 3

`fenmark fuzz --seeds 3000` fails 10 seeds, against 3 for the base, which are all stranded load.

| failure | cause |
| --- | --- |
| A close onto a fault, past a stuck switch (seeds 1033, 1942, 2769). | A change of the network model dropped the prerequisites from the logged command, since the prototype does not convert them. The next copy listed none, which the controller takes as proof. A real version must name what is proved, not omit it. |
| A repeated line test on the slow mesh. | A close was read back before the open that it had awaited, so the leader spread supply through a switch that it still took as closed. Every reader of a position would have to infer opens from closes. Of the other three violations, two resemble faults that the base had too, and one was not traced. |
| A stuck switch delays the restoration by about 2 s. | The close that awaits it stays in doubt until it expires. Design 2 plans around the switch at once. |

Four other new failures (two stranded, a late isolation and a repeated test) were not traced. `spec/` does not model this design.

## Choice

Design 2. Design 3 gains 2% at the median, and moves the read-back that guards every close from one place into three.
It deserves another look only for a utility with a slow uplink and fast peer links, and after `spec/` covers it.
