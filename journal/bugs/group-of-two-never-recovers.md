# A group of two elected no leader after one lost its disk

Found by a tester (a model) on real processes. It followed `replace-replica` on one of the two survivors of a takeover.

**Cause.** One trusted peer proves the recovery in a group of two. The empty replica then withheld its vote until it had caught up, which needs a leader. Two in a group of four did the same.

**Fix.** A proof bounds all that the replica has ever acknowledged, exactly as for an old disk that nobody notices. So it votes for any log that reaches that floor, if the intact replicas are no majority.

**Cost.** None seen.

**Test.** `TestHalfOfAnEvenGroupRecoversItsLostDisks` in `internal/replication`.
