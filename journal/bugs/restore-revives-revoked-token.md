# A restore from the safe copy revived a token that was revoked before the backup

Found by a tester (a model). The restore succeeded, and the token then resumed closing.

**Cause.** A backup recorded nothing of the manifest, so the restore signed a successor of whatever the directory held.

**Fix.** The backup's header has the digests of the manifest and its ancestors. A restore refuses a directory of the same cluster that lacks one of
those changes. `--revoke-tokens` is for when no newer manifest survives. A revocation that follows both the backup and the copy leaves no trace in
either, so no restore can know it.

**Cost.** One optional header field. A restore from an older copy needs a further step.

**Tests.** `TestRestoreFromAnOlderCopyRevivesNoToken` in `deploy`.
