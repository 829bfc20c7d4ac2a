# A replica with lost automatic entries could not rejoin an idle log

Found by a tester (a model) on real processes. The former leader stayed stale at index 78 beside a log of 30, and the status named no problem.

**Cause.** Raft installs only a snapshot beyond the follower's commit index, and an idle log gains one entry in 5 s.

**Fix.** The leader [fills the log](lost-grant-version-defeats-new-tag.md) past that index too. A replica that keeps a diverged log says so in the status, with the way out.

**Cost.** One empty entry for each lost one.

**Tests.** `TestReplicaAheadOfAnIdleLogRejoins`, `TestStatusNamesADivergedLog`.
