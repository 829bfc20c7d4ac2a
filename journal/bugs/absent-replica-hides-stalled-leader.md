# With a replica down, a leader that cannot commit keeps leading

Found by a tester (a model) on real processes.

**Steps.** Let replica A diverge, by [steps 1 and 2 here](diverged-peer-counts-as-proof.md). Kill the other follower, and put a fault on a feeder.

**Seen.** The leader committed nothing, but still led and reported `serving` after 30 s. Writes got no answer within 2 s. The tripped breaker became `unknown`, so no position was false.

**Cause.** At each heartbeat the leader resets the `stallTime` of an unreachable follower. `isMajorityStalled` then counts it as advancing, while A's answers to heartbeats keep the majority.

**Fix.** Only reachable replicas count as advancing, so the leader steps down.

**Test.** `TestStalledLeaderStepsDownWhileAReplicaIsDown` in `internal/replication`.
