# A refused `restore --revoke-tokens` locked the administrator out

Found by a tester (a model). The restore was refused because a replica's directory existed, but had already replaced the administrator's profile.

**Cause.** The fix of `restore-revives-revoked-token` replaced the tokens before the restore's own checks.

**Fix.** It replaces them after those checks.

**Tests.** `TestRefusedRestoreKeepsTheAdministratorsToken` in `deploy`.
