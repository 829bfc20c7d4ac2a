# An offline rotation leaves the old certificate valid

Found by a tester (a model) on real processes.

**Steps.** Copy the cluster directory. Stop replica 2, keep a copy of its directory, and run `rotate-certificate 2 --offline` on the original. Add a token from the copy of the cluster directory, and start replica 2.

**Seen.** Both commands exit with status 0. The repaired replica never joins, and `admin sync` refuses its certificate. Its old directory does join. Neither happens if `admin sync` follows the rotation at once.

**Likely cause.** With `--offline`, the command reads the running majority's manifests but sends it nothing, so the revocation is only staged.

**Open.** `TestOfflineRotationReachesTheRunningMajority` in `deploy`.
