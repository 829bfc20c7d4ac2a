# After an upgrade, `admin sync` failed whenever a replica was down

Found by a tester (a model) on real processes. The command blamed the witnesses, although they answered. It had only warned until [it began to wait like a revocation](outdated-replica-revives-field-key.md).

**Cause.** No leader logs a manifest of the first format, so it is never secured.

**Fix.** With a replica down, `sync` replaces such a manifest by a successor.

**Test.** `TestSyncSecuresAnEarlierReleasesManifestWhileAReplicaIsDown` in `deploy`.
