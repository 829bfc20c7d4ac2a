# A refused `restore --revoke-tokens` locks the administrator out

Found by a tester (a model) on real processes.

**Steps.** Take a backup, and stop the replicas. With `cluster/replica-0` still present, run `admin restore FILE --revoke-tokens`. It exits with status 2: "the directory exists".
Abandon the restore, and start the same replicas again.

**Seen.** `status`, `admin rotate-certificate` and `admin sync --discard-staged` fail with "the token is unknown or revoked". The refused command has overwritten `profiles/admin.json`,
and with it the token that the replicas accept. Without `--revoke-tokens`, the refusal is harmless.

**Likely cause.** `restoreCommand.Run` calls `ResetTokens`, which saves the manifest and the profile, before `Directory.Restore` checks the network's hash and the replicas' directories.

**Open.** `TestRefusedRestoreKeepsTheAdministratorsToken`.
