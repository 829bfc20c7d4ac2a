# A replica with an empty disk never recovered over a slow link

Found by a tester (a model), on real processes: at 10 Mbit/s, a replica with an empty disk joined 15 times in a minute and stayed at version 0.

**Cause.** Heartbeats queued behind a 1 MiB append, or a snapshot, on the one TCP connection. After 500 ms without one, the replica left the
group, and then dropped the message that it had waited for. A snapshot was also sent again after a time that assumed 10 MB/s.

**Fix.** Each `replication.Channel` has its own connection, and heartbeats share theirs with no bulk data. The leader no longer
presumes a snapshot lost: it sends probes behind it on the same channel, and only a rejected one repeats it.

**Cost.** Three connections to each peer instead of one. The framing is unchanged.

**Test.** `TestEmptyReplicaRecoversOverSlowLinkWithoutRepeatedTransfers` in `deploy`, from the log and from a snapshot.
