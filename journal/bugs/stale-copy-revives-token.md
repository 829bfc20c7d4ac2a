# Repeating a refused command from an older copy of `cluster/` revived revoked tokens

Found by a tester (a model). Each refused command raised the copy's version, until it passed the replicas' and replaced their manifest.

**Cause.** Manifests were ordered by number alone, and commands built on the directory's copy.

**Fix.** A manifest (format 2) lists the digests of its ancestors, and a replica takes only a descendant of its own. Each command first fetches the
replicas' manifests, and adopts the one in force. A directory that has diverged is refused until `admin sync --discard-staged`. A change that reached only a minority,
and that the manifest in force lacks, is superseded, or that replica could never agree again. The manifest holds the field keys, so fetching it needs a
signature of the authority, and not only a token.

`admin restore` from an older copy has no replica to ask: see [restore-revives-revoked-token](restore-revives-revoked-token.md).

**Cost.** One more round of requests for each command, and 24 bytes of manifest for each change.

**Tests.** `TestOlderCopyOfTheClusterDirectoryRevivesNoToken` and `TestChangeThatReachedOnlyAMinorityIsSuperseded` in `deploy`, and
`TestManifestsOfTheFirstFormatAreOrderedOnlyUpToTheUpgrade` in `internal/cluster`.
