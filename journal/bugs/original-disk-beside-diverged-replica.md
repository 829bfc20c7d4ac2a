# Two diverged replicas blocked the election, and the status advised a harmful restore

Found by a tester (a model) on real processes, in 7 of 7 runs. Replica B starts on an old disk, which loses an unacknowledged write, and A returns with it. B and C then confirm a tag.
B gets its original disk back. The three elect no leader, and A's status offered a restore of its backup, which lacks the tag.

**Cause.** A and B have committed the lost write, so neither votes for C. C refuses their lower terms.

**Fix.** A and B [set their logs aside](../diverged-log.md). The status says what a restore would erase.

**Test.** `TestOriginalDiskReturnsBesideADivergedPeer`.
