# A restore with a replica's manifest locked the administrator out

Suspected by a reviewer (a model), and reproduced on real processes. The manual says to copy a replica's `manifest.json` into an older `cluster/` before a restore.

**Cause.** If the administrator's token had been rotated since the copy, the restored cluster accepted no token that the directory held.

**Fix.** The restore, which holds the authority's key, adds a token and writes the profile. After a rotation of the authority, the copy can neither verify the newer manifest nor sign its successor.
The refusal and the manual now name `--revoke-tokens` for that case.

**Cost.** None.

**Test.** `TestRestoreWithACopiedManifestReplacesARevokedAdminToken` in `deploy`.
