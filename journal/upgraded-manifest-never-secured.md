# After the upgrade, `admin sync` fails while a replica is down (open)

Found by a tester (a model) on real processes.

**Steps.** Upgrade a cluster from `6ad9d68`, and change no credential. Stop one replica, and run `fenmark admin sync`.

**Seen.** It exits with status 3 and blames the witnesses, although they acknowledge writes. After one change of credentials, it succeeds.

**Likely cause.** `ListDigests` is empty for a manifest of format 1, so no leader logs it, and it never counts as secured.

**Open.** `TestSyncOfAFirstFormatManifestHasADigestToLog` in `internal/cluster` is expected to fail. It checks that cause, and does not run the command.
