# After the restore of an offline backup, a switch with a lost tag opened

Found by a tester (a model). A leader was cut off, and appended entries that never committed. The next leader confirmed a do-not-operate tag at one of
those indexes. After a restore from the old leader's disk, that switch opened under a grant.

**Cause.** The restore took the entries up to the backup's index as the cluster's own, so the tag's grant seemed to precede the loss.

**Fix.** A backup says whether a replica proved it current. For any other, including those of earlier releases, every entry may be lost.

**Cost.** After such a restore, no switch whose grant forbids isolation opens before `closing resume`.

**Tests.** `TestUncommittedEntriesOfABackupHideNoLostTag` in `internal/supervisor/execute`.
