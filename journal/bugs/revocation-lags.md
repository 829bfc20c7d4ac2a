# A replica that is cut off shows its history to a revoked token

**Found** with [the revocation at removed replicas](removed-replicas-accept-revocation.md). **It is open.**

**No rule can tell it apart.** A replica that hears nobody has the same inputs whether the others have revoked a token or have been destroyed. So it either refuses every token or accepts the revoked one.

**Attempt.** With every token refused while the log is not provably recent, `TestReplicaThatWasCutOffRefusesARevokedToken` passes, and `TestConsoleOfAPartitionedReplicaIsStaleUntilItRejoins` fails.
The operators of a surviving site would lose the last known state and the history when they must decide on a takeover. The status must stay readable even then, since the takeover reads it.

It was not kept. The token can write nothing there, and reads only entries from before its revocation.

**Test.** `TestReplicaThatWasCutOffRefusesARevokedToken` in `deploy` is expected to fail.
