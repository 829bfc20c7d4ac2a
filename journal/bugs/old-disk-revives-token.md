# One old disk and one stopped replica revived a revoked token

Found by a tester (a model) on real processes. A token was revoked while replica 2 was down. Replica 1 then returned on an old disk, with replica 2 and without replica 0, and the token opened a switch.

**Cause.** A manifest counted as in force once a majority agreed on it. The log survives an old disk through its witnesses, but manifests did not use them.

**Fix.** The leader logs its manifest's digest, and has that entry secured like a write. A restarted replica accepts tokens once every replica agrees, or a majority does and its log is provably current.
While the log names a manifest that its own does not include, it accepts neither tokens nor any manifest that lacks the change. Only the digest is logged, since the manifest holds the field keys.
A revocation that some replica missed succeeds only once that entry is secured. A restart of `up` now builds on the replicas' manifests, which it used to overwrite.

**Not covered.** A replica that was cut off during the revocation, and has not restarted, accepts the token until it gets the manifest or the entry.
Field keys and certificates needed [another fix](outdated-replica-revives-field-key.md).

**Cost.** A restarted bare majority serves no history until it has a leader. With a replica down and no witnesses, each change of the manifest waits 3 s, and a revocation exits with status 3 after 15 s.

**Tests.** `TestOldDiskOfABareMajorityRevivesNoToken`, `TestManifestOlderThanTheLogRevivesNoToken` and `TestRevocationWithNoWitnessIsNotConfirmed` in `deploy`, and `TestRelocateKeepsTheReplicasNewerManifest` in `internal/cluster`.
