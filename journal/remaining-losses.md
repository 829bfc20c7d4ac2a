# The ways to lose an acknowledged write that remain

Each was examined for a fix. One may stay only if it needs more lost disks than the guarantees assume, or an administrator who accepts the loss. It must then stop closing where it can be detected.

| name | needs | detection | attempt | test |
| --- | --- | --- | --- | --- |
| `earlier-group-returns` | Every replica of an earlier group of three or more, on an old disk and an old manifest, with no peer and no controller heard for 1 s. A group of one or two already needs the witnesses. | The first witness stops closing. | Such a start cannot be told from an ordinary one with the radio down. Refusing writes then would end `recovery_unwitnessed`, and with it every write of a restarted cluster with no field. [Tried, and not kept](bugs/earlier-group-returns.md). | `TestEarlierGroupOnOldDisksElectsNoLeader`, expected to fail |
| `revocation-lags` | A replica that is cut off from its peers and from the command. It loses no write, and accepts none. | None at that replica. | That replica has the same inputs as the survivor of a lost majority, which must show its history. Witnesses would tell them apart only while it hears the field, and would also lock out a survivor that lags by one entry. Its log ends before the revocation's entry, so its history holds nothing that the token could not read while it was valid. A lease was [tried, and not kept](bugs/revocation-lags.md). | `TestReplicaThatWasCutOffRefusesARevokedToken`, expected to fail |
| `clone-with-running-clock-loses-writes` | A running replica that is cloned with its memory, whose clock shows no lag, and a partition that gives each clone a majority. [A copy of its directory](bugs/copied-replica-directory.md) loses nothing. | A witness of the other history stops closing, unless it has been replaced. | A lag of the clock [now starts a recovery](bugs/replica-resumed-from-snapshot.md). Without one, both clones have the same state and the same inputs as one replica. | `TestCloneWhoseClockRanLosesNoAcknowledgedWrite`, expected to fail |
| `two-witness-disks` | Three lost disks, while the write's other holders are down. | Any other controller or holder stops closing. | A quorum of seven would allow for it, but one substation's radio could then block a recovery. | `TestTagLostInUnseenRollbackIsNotEnergized` |
| `old-majority-acknowledges` | A takeover or a restore while the earlier majority runs. | Its later entries stop closing, and it stops once it hears a fenced controller. | It cannot learn of a cluster that it does not hear. | `TestTagThatTheEarlierClusterConfirmsStopsClosingOnceItsControllerIsHeard` |
| `takeover-or-restore-drops-writes` | The same commands, which state the loss. | Both stop closing. | The data is gone. | `TestTakeoverByOneSurvivor` |
| `upgrade-reinstates-released-hold` | A log of format 2 that was compacted after the release. | The segment is listed as held. | The record no longer has the release. The error is on the safe side. | `TestUpgradeFromACompactedLogOfFormat2KeepsARelease`, expected to fail |
