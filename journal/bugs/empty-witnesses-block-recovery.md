# A restarted bare majority waits if five witnesses have lost their disks

Found by `fenmark fuzz` (seeds 26203608, 200016555 and 200022366). The leader L is cut off, and the follower A restarts. Every controller of a substation loses its disk, and the follower B then pauses.
L and A reach each other again, but elect nobody and refuse queries until B returns.

**No safe fix exists.** L and A see the same in this second history, which is within the assumptions on disks:

1. While L is cut off, A and B elect B, and commit a tag.
2. Five witnesses save its position, so it is acknowledged. B's messages to the other controllers are lost.
3. Those five lose their disks, and A restarts on a copy from before the election.

Only B then holds any trace of the tag. A leader of L and A could energize the tagged segment, and its answers could lack a plan that B showed as applied, or have a lower version than B's.
Asking further controllers does not help, since none need have heard B. Nor do the controllers' boot times, unless they precede the last contact between L and B.
A tester did [lose an acknowledged stop](empty-witnesses-count-toward-recovery.md) this way, while empty witnesses still counted.

| option | why it fails |
| --- | --- |
| More witnesses | In a network of one substation, all of them lose their disks. |
| A write quorum that spans the substations | The same, and one silent radio would block every acknowledgement in a network of two. |
| Refilling the witnesses at once | That already happens whenever a leader exists. Here none does, and only a leader knows the last acknowledged position. |
| A logged set of confirming witnesses | It is the set that was lost. |

So the system waits, and `fenmark status` gives the number of witnesses that count, and the way out: start the other replicas.

**The auditor** reported those refusals as a breach of promise 7. It already excused them while too few witnesses were reachable, but took an empty witness for an intact one.
It now also excuses them while a whole write quorum is empty or silent, which is when the second history exists. A witness stops counting as empty once it has had its uplink for 5 s and a later query has been answered.

**Tests.** Five doctored traces in `internal/check/audit/progress_test.go` bound that rule. `TestTwoEmptyWitnessesCompleteNoQuorum` in `internal/replica` requires the wait. `TestRegressions/empty-witnesses-block-recovery` in `internal/check/fuzz` is the first history.
