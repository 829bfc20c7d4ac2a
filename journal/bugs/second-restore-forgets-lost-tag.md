# A second restore forgot the first one's loss

**Found by** a tester (a model), on real processes. The only controllers that had witnessed a confirmed tag fell silent. The cluster was restored from an earlier backup, backed up, and restored again.
When they returned, closing went on, and a release of the hold energized the tagged segment.

**Cause.** A restore's skip was stored only in the manifest, whose record the next restore or takeover replaced. The log then seemed to hold the witnessed entry.

**Fix.** [Every backup carries its skips](old-disk-after-restore-corrupts-history.md), and a restore or a takeover extends them. A review of that change found that a backup or a survivor of an earlier release still has none.
Those now get the skips of the directory's last restore or takeover, if their log has passed it.

**What remains.** A backup of an earlier release forgets the loss if the directory no longer has that record: it is older than the first restore, or has been through a later one.

**Test.** `TestLateWitnessesOfALostTagStopClosing` in `deploy` plays two restores, with either kind of backup, a takeover after a restore, and a restore after a takeover.
