# The limit check

## Problem

Admission must hold in every state that later opens can leave, and the planner's pruning needs the same property: a tree beyond a limit stays beyond it when load is added.
A plain load flow has neither, since a capacitor or a cable's charging behind a switch lowers the current upstream until that switch opens.

## Options

The first two were rejected by argument, not by measurement.

1. **Clamp every negative load and drop all charging.** Monotone, but wrong in both directions. It discards help that no open can remove, and charging is worth 0.009 pu on Oberrhein,
   more than the 0.005 pu by which a restorable segment counts as stranded. It also misses the leading current of a lightly loaded cable, so it is not an upper bound.
2. **Solve every subset of opens.** Exponential.
3. **Interval sweep (chosen).** The branch flow equations carry an upper bound of forward flow and of reverse flow, and clamp both only at switches. One solution bounds every subset, and it is exact
   where no flow reverses at a switch. Tests compare it with `internal/powerflow` at one part in a million from each limit. It also keeps admission independent of the solver that the auditor uses.

## The normal-state exception

Comparing the worst case with the exact normal value would refuse the normal state itself on a network that depends on a capacitor, and so block every return to normal. The worst case is therefore compared with the normal
state's worst case, and the exact solution with the exact limit. The check is not monotone in that one situation, and cannot be, because the normal state is not.

The first version evaluated the exception at the forecast peak only. That left a hole, found by reading the promise again: an element that is normally overloaded at the peak is excused from cold load there,
but not at a lower forecast scale at which the normal state keeps the limit. The check now also solves the highest such scale. Holding cold load to the normal value at all times would have needed no forecast,
but it would block the return to normal on CIGRE, whose transformer starts at 104%.

## Precision

Admission iterates to a relative change of 1e-10. The planner stops at 1e-3 unless the margin is within that error, in which case it continues, so both give the same verdict.

## Cache misses in a large fleet

At 25,000 feeders, building the tree of a check was 22% of the leader's loop, and nearly all of that was loads of buses, their lists and lines.
These are three runs each of `go test ./internal/supervisor/limits -bench LargeFleet`, with 10,000 feeders on a loaded machine, in µs:

| | a random feeder | the same feeder again |
| --- | --- | --- |
| no prefetch | 272 to 354 | 40 to 97 |
| prefetch three pointers ahead of the walk | 165 to 177 | 74 to 85 |
| the same, unless the scope is among the last 64 (kept) | 150 to 182 | 40 to 65 |

A flat table of each feeder's branches would have about a third of the footprint, but would add some 150 MB to a leader that already misses its target for memory. It was not built.
