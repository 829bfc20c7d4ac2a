# A silent tie delayed isolation by the longest sequence in the network

Found by a tester (a model) on real processes. It is a cost of [the wait for an unreported close](start-switch-opens-in-unreported-sequence.md), and is **partly fixed**.

The remote tie `tba` and the breaker `cbb` beyond it are silent, and one shown fault locks out `cba` after dead times of 2, 15 and 30 s.
The `start` switch `sa` opened 52 s after that lockout. It used to open 29 s before it.

**Cause.** A silent tie always lacks the last supply, so it may have been closed by hand. No status from its far side excludes a sequence, and the open waited for `MaxSequenceTime`.
So one slow recloser anywhere set the wait at every silent tie.

**Fix.** `boundHiddenSequence` counts only the switches that could reclose through a remote tie: the tie, its far side's supply path, and the closed switches of the dead section.
The wait at a manual tie is unchanged.

| `reclose_s` of `cbb` | `sa` opens, from the lockout, before | after |
| --- | --- | --- |
| 0.5, 2 | +52.0 s (`simulate`) | -23.9 s (real processes) |
| 2, 15, 30 (the tester's) | +52.2 s (real processes) | +52.1 s (real processes); open as `silent-tie-delays-isolation` |

**Why the wait stays.** A crew closes `tba` during the third shot of `cba`, and the indicator of `sa` misses. `cbb` then begins a sequence that no report shows.

| attempt | result |
| --- | --- |
| No wait at a silent tie | That history breaks promise 1 in 9 of 9 runs, with the tester's `reclose_s` too. |
| No wait if `sa` has an indicator and has flagged nothing | The tester's history passes, but that one breaks promise 1 in 8 of 8 seeds (`cbb` at 0.5, 2). |
| Open between the possible shots of `cbb` | Not built. It needs the time of each trip of `cbb`, which a collapsed voltage or a fault that `cba` outlasts can hide. |

**Cost.** A second unreported close, beyond the tie, can bring in a recloser that the bound omits.

**Tests,** in `internal/check/stories/silenttie_test.go`. The first fails without the fix, the second fails with no wait, and the third is the expected failure.
