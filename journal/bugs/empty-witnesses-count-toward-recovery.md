# Witnesses with empty disks completed a recovery quorum

Found by a tester (a model) on real processes. One old replica disk, one silent substation and three controllers with empty disks lost an acknowledged stop.

**Cause.** A witness that knew no position counted in full, although the quorums allow for only one lost disk.

**Fix.** Only one such witness counts, unless the log is empty too. Any number of empty controller disks is then safe. Old ones cannot be told apart, so their limit stays an assumption.

**Cost.** A restarted bare majority needs five witnesses that have kept their disks, or else every replica.

**Test.** `TestTwoEmptyWitnessesCompleteNoQuorum`.
