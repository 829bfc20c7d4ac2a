# A replica that has compacted lost automatic entries does not rejoin

Found by a tester (a model) on real processes.

There are three replicas with `snapshot_entries` 40, and three substations. No operator writes.

1. Cut the radio of two substations, kill replica 2, and copy the disk of replica 1.
2. Put a fault in the third substation, and call `ListTags` 60 times, so that the log is compacted.
3. Kill replicas 0 and 1, and cut the third substation's radio. Start replica 1 on the copy, and replica 2. They elect a leader.
4. Start replica 0. It stays `log diverged`, and the status asks for a restore or a replacement. Until then, the cluster tolerates no further failure.

**Control.** With the default `snapshot_entries`, it rejoins. A compaction among the lost entries is then rare.

**Likely cause.** `checkLeaderHistory` (replication/divergence.go) deliberately counts every compacted entry as irreplaceable. docs/replication.md says, with no exception, that a replica with only lost automatic entries rejoins by itself.

**Open.** `TestReplicaRejoinsAfterCompactingLostEmptyEntries` in `internal/replica`.
