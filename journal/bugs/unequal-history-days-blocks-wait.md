# `status --wait` never ended once a replica kept more days of history than its peers

Found by a tester (a model). It waited for a copy of events that every replica had deleted.

**Cause.** A status omits the gaps that have expired, so the peers seemed to hold those events.

**Fix.** The status names the last expired version, and the command expects no copy of those.

**Test.** `TestWaitEndsOnlyWhenNoReplicaHasHistoryToCopy`.
