# A plan is shown late after a slow recovery and a handover (open)

Found by `fenmark fuzz`, in a temporary build that drew each replica failure with probability 0.7. It was the only failure in 4,000 seeds from 78000001, after [K15's fixes](k15-plan-shown-applied-late.md).

A bare majority restarts with 500 ms syncs and 100 ms links, and elects the one replica whose field link is down. The plan shows as applied 6.2 s after the majority returns, against a limit of 5 s.

| step | seconds |
| --- | --- |
| The witnesses' window, and the first campaign | 1.5 |
| The first election and its first entry | 1.6 |
| Probes find the dead link | 1.1 |
| The handover and its first entry | 1.5 |
| The plan's entry | 0.6 |

Only the choice of the first leader is avoidable: the other steps are the waits and syncs on which safety rests. A replica with no field link could delay its campaign.
That was not built. It cannot help when that replica holds the longest log, since Raft then elects no other.

**Test.** `TestRegressions/slow-recovery-then-handover` in `internal/check/fuzz`, expected to fail. The case fails under 13 of 40 simulation seeds.
