# Two diverged replicas block the election, and the status advised a harmful restore (partly open)

Found by a tester (a model) on real processes, in 7 of 7 runs. Replica B starts on an old disk, which loses an unacknowledged write, and A returns with it. B and C then confirm a tag.
B gets its original disk back. The three elect no leader, and A's status offered a restore of its backup, which lacks the tag.

**Cause.** A and B have committed the lost write, so neither votes for C. C refuses their lower terms.

**Fixed.** The status and the error log advise a backup and a replacement. The status also says what a restore would erase.

**Open.** A leader needs A or B to give up its log, which is [left to an administrator](diverged-replica-completes-no-majority.md). Replacing both restores service.

**Tests.** `TestStatusNamesADivergedLog`. `TestOriginalDiskReturnsBesideADivergedPeer` expects the election to fail, and requires the replacement to work.
