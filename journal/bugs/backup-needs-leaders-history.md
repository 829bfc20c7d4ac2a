# `admin backup` saved no history while the leader's was damaged

Suspected by a reviewer (a model), and reproduced on real processes.

**Cause.** The command asked only the leader.

**Fix.** It then tries each other serving replica. The state still comes from the leader.

**Test.** `TestBackupTakesTheHistoryFromAFollower` in `deploy`.
