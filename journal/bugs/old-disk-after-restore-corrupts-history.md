# An old disk after a restore corrupted every history

**Found by** a tester (a model), on real processes. A replica returned on its disk from before a restore. The others filled the restore's gap from it, so a lost release of a tag showed in each audit log.
When it later took over, it deleted every event since the cluster's first skip, with acknowledged writes.

**Cause.** The history deletes lost events by the skips of the log, and a restored store holds none: its recovery would take a store from an earlier restore for a fork.

**Fix.** The history, its streams and every backup take the manifest's skips before those of the store. A backup now carries its skips, so an old disk keeps what it shares with the backup.
A database or a stream of an earlier release that has passed the restore gains them with no deletion.

**Rejected, on paper.** Deleting the versions between the backup and the resumption needs no skip, but a stream's identity then cannot tell whether it has been withdrawn from them.

**Cost.** A backup's header grows by up to 64 skips. With a backup of an earlier release, an old disk deletes more than it must, and copies that from its peers. Lost events that a history has already copied stay.

**Tests.** `TestOldDiskAfterARestoreNeitherAddsLostEventsNorLosesKeptOnes` in `deploy`, and `TestRestoredHistoryWithoutItsSkipsKeepsEveryEvent` for the upgrade.
