# Catching up over a slow link sent the backlog about 20 times

Found by a tester (a model), on real processes: 5 MB of log took 80 s and 99 MB at 10 Mbit/s.

**Cause.** Heartbeats queued behind the appends, so the leader reported the follower unreachable, and Raft sent its whole window again.

**Fix.** Heartbeats have [their own connection](empty-disk-never-recovers-on-slow-link.md). That alone would make it worse, since Raft
repeats an unanswered probe, with up to 1 MiB, at each answered heartbeat. So `splitRepeatedProbe` sends each entry of a large probe once.

**An attempt that failed.** Sending every large probe without entries costs a further sync before the first commit of a term.
`TestSlowDisksCauseNoElectionAndAreMeasured` caught that: three writes instead of two.

**Test.** `TestEmptyReplicaRecoversOverSlowLinkWithoutRepeatedTransfers` in `deploy` counts the bytes on the link.
