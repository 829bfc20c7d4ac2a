# Ctrl-C during `token add admin` locked the administrator out

Found by a tester (a model).

**Cause.** The only administrator's profile was replaced before any replica knew the new token.

**Fix.** The new token waits in `admin-next.token`, and replaces the profile once a majority accepts it, in this command or a later one.
`token revoke admin --keep-newest` refuses to revoke the directory's own token.

**Tests.** `TestAdminCommandsCompleteWhenRepeatedAfterAKillAtEachStep` and `TestAdministratorKeepsAccessWhenARotationFindsNoMajority` in `deploy`.
