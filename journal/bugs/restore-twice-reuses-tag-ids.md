# Two restores of one backup gave out the same ids

Found by a tester (a model) on real processes. The id of one crew's lost tag could then release another's.

**Cause.** A restore added a fixed gap to the backup's last id.

**Fix.** Ids continue from the time of the restore, in milliseconds.

**Cost.** Ids have 13 digits after a restore.

**Test.** `TestRestoresOfOneBackupGiveDifferentIDs`.
