# A rolling replacement erased the history

Found by a tester, which is a model, on real processes. Three replacements, with `status --wait replicas` between them, left no copy of the audit log.

**Cause.** The wait ended when the new replica served the state, before it had copied the events that its snapshot skipped.

**Fix.** The status names the history's last version, gaps and problem. The wait lasts while any replica lacks an entry that another holds, or cannot write its history. Copied events are synced. `--wait ready` waits for the copy too, but not for a failed history, which restoration does not need.

**Cost.** The wait takes as long as the copy.

**Test.** `TestWaitEndsOnlyWhenNoReplicaHasHistoryToCopy`.
