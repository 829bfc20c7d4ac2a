# After the restore of an offline backup, a switch with a lost tag opens

Found by a tester (a model) on real processes. `admin restore` says that a switch that may have been tagged does not open.

**Steps.**

1. Cut the leader of three replicas off. Within 200 ms, send it 12 `ListTags` calls. Each appends an entry that never commits.
2. On the new leader, place a do-not-operate tag, and wait for its confirmation.
3. Lose both other replicas. Run `admin offline-backup` on the old leader, restore that backup, and start the replicas.
4. Before `closing resume`, inject a fault beside the tagged switch.

**Seen.** The switch opens under a grant. Without the calls in step 1, it stays closed.

**Likely cause.** `ReadSnapshot` applies the uncommitted entries, and `PrepareRestore` sets `LostFrom` above them. The new leader reused their indexes, so the tag's grant version
is below `LostFrom`, and `MayHaveLostTag` is false. By the code, the backup of a diverged replica has the same flaw, even below its commit index.

**Open.** `TestUncommittedEntriesOfAnOfflineBackupHideNoLostTag`.
