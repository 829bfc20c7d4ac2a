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

So the system waits, and `fenmark status` gives the number of witnesses that count, and the way out: start the other replicas.

**Tests.** `TestTwoEmptyWitnessesCompleteNoQuorum` in `internal/replica` requires the wait. `TestRegressions/empty-witnesses-block-recovery` in `internal/check/fuzz` is the first history.
