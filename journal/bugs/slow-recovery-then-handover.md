# A plan was shown late after a slow recovery and a handover

Found by `fenmark fuzz`, in a temporary build that drew each replica failure with probability 0.7. It was the only failure in 4,000 seeds from 78000001, after [K15's fixes](k15-plan-shown-applied-late.md).

A bare majority restarts with 500 ms syncs and 100 ms links, and elects the one replica whose field link is down. The plan shows as applied 6.2 s after the majority returns, against a limit of 5 s.

| step | seconds |
| --- | --- |
| The witnesses' window, and the first campaign | 1.5 |
| The first election and its first entry | 1.6 |
| Probes find the dead link | 1.1 |
| The handover and its first entry | 1.5 |
| The plan's entry | 0.6 |

**Cause.** The first leader had already committed the plan's entry, from reports that its follower relayed. It handed over just before that entry was secured, and no query is answered during a handover.

**Fix.** A leader whose link is impaired at once sends its messages through the better follower, so the handover is no longer urgent.
It then waits until nothing has needed securing for two commit times, and for at most four of them, or 3 s. With fast disks that is a few milliseconds.
Waiting only until the entry was secured changed nothing: the handover then began before any client had asked.
Delaying the campaign of a replica with no field link cannot help, since here it holds the longest log.

**Cost.** On slow disks, commands take one more hop for up to 3 s.

**Test.** `TestRegressions/slow-recovery-then-handover` in `internal/check/fuzz`. It failed 54 of 202 runs, and now none of 302.
