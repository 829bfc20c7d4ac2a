# A diverged replica that never restarted blocks the election

Found by a tester (a model) on real processes. The fix for [the diverged pair](diverged-pair-waits-for-lost-replica.md) does not cover it.

**Steps.** A leads, and only B's disk ever fails.

1. Stop the gateway, kill C, and copy B's disk. Place a tag, which commits but is not acknowledged.
2. Pause A. Start the gateway, C, and B on the copy. Once they have a leader, resume A. It shows `log diverged`.
3. Kill B, and pause A for 2 s, so that no replica leads. Start B on the copy again, or on an empty disk.

**Seen.** All three run, and elect no leader in 25 s. B logs `recovery_proved` twice a second, and the status names no problem for it.
A restart of A ends the wait. If A restarts before step 3, a leader follows B's start within 5 s.

**Cause.** A still reports itself as trusted, so `evaluateReports` takes `recovery_proved` and never reaches `arePeersDeadlocked`. B then does not vote, and A and C refuse each other.

**Fix.** A replica whose committed entries a leader or a candidate contradicts no longer reports itself as trusted, just as after its restart.
B then joins by `recovery_from_minority`. Its vote needs every replica's report and a recovery quorum of the witnesses, so no secured entry is lost.

**Cost.** Beside a diverged replica, a follower that lost its disk needs the witnesses too, and 4 s with no leader.

**Tests.** `TestEmptyReplicaVotesBesideADivergedPeerThatNeverRestarted`, `TestEmptyReplicaVotesBesideADivergedPeerThatHeardNoLeader` and `TestEmptyFollowerRecoversBesideADivergedPeer` in `internal/replication`.
