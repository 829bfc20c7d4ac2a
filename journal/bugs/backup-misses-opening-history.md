# A backup just after a replica's start lacked that replica's history

**Found by** a test of the deployment, now and then. The command exited with status 3, or printed a gap if it replaced no earlier backup.

**Cause.** A replica serves before its history is open, and its status then shows no entry. The command read the statuses once, and asked only the replicas that held a missing range.

**Fix.** It first waits, for at most `--timeout`, until each serving replica shows a version of its history or a problem.

**Cost.** A serving replica whose history hangs at its opening delays each backup by that timeout.

**Test.** `TestBackupWaitsForAReplicaThatIsOpeningItsHistory` in `deploy`.
