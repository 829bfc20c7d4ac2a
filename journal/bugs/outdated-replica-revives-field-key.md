# A revoked field key worked through a replica with an outdated manifest

Suspected by a reviewer (a model), and reproduced in virtual time. A replica lacks a revocation if it was down, or if its manifest has diverged, which lasts until `admin sync`.

| cause | fix |
| --- | --- |
| The leader trusted every report that a peer had authenticated. | Each replica checks a relayed report's key generation against its own keyring. |
| A status that arrived before the new manifest stayed stored. | A follower discards it with the key. |
| A replica whose log named a later manifest refused tokens, but used its field keys. As leader, it also reissued the grants with them. | It exchanges nothing with the field and logs no keyring, so another replica takes over. |
| That replica also accepted a revoked certificate, and could form a majority with it. | It hears only peers whose own manifests have the logged change and accept them. |
| `key retire`, `rotate-certificate` and `sync` exited with status 0 while an old disk could undo their revocation. | They exit with status 3, like `token revoke`. |

A bare majority whose logs lack the revocation too elects no leader, since the witnesses have saved its entry.
`replace-replica` only warns [if the one replica](replacement-succeeds-unsecured.md) that lacks its change is the new one, whose directory has it.

A tester (a model) saw two more faults. `fenmark status` listed no problem while a replica refused every token; that replica now gives the cause, and does not count as serving.
A read that the event loop did not answer in time had no `Refusal`, and is now `STALE`.

**Cost.** A majority in which no replica has the logged manifest now stops restoring until one that has it returns, or until `admin sync`.

**Tests.** `revocation_test.go` in `internal/replica`, `TestReplicaThatLacksTheLoggedManifestHearsNoRevokedPeer`, `TestOtherRevocationsWithNoWitnessAreNotConfirmed`,
`TestManifestOlderThanTheLogRevivesNoToken` and `TestReadThatTheEventLoopDoesNotAnswerIsRefusedAsStale`.
