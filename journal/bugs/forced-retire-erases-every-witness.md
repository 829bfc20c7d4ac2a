# Key files from after `key retire --force` erased every controller's state

Found by a tester (a model) on real processes. With one replica gone and another restarted, the [empty witnesses](empty-witnesses-block-recovery.md) then allowed no election.

**Cause.** The new file shares no generation with the stored record, so the controller took that for [another cluster's](old-cluster-grant-defeats-tag.md).

**Fix.** Only a file that still has generation 1 proves that. Otherwise the controller keeps the record, and any leader replaces its grant, as for a record of an earlier release.
A cluster id in the key file lost, since installed files lack it.

**Cost.** If a cluster is initialized anew, and retires or revokes a controller's first generation before that controller has run with it, its state file must be deleted.

**Test.** `TestStateOutlivesAForcedRetirement` in `internal/controller`.
