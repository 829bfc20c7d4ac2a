# A replica on an old disk exited once its group had grown and been restored

Found by a tester (a model) on real processes. The message was "store belongs to a group of 3 replicas".

**Cause.** Another count was accepted only if the manifest or the store showed a change of the group, and a restore clears that from the manifest.

**Fix.** A store from before the latest restore or takeover is accepted with any count. It was already treated as lost.

**Cost.** None.

**Test.** `TestStoreFromBeforeARestoreOfALargerGroupIsAnOldOne` in `internal/replication`.
