# An earlier group on old disks acknowledges writes

**Found by** a review (a model) of the changes of the group. **It is open.**

**No rule can tell it apart.** Every replica of the earlier group has the disk and the manifest of one moment, and hears no later replica and no controller.
A cluster that lost power at that moment, and restarts with its radio down, has exactly those inputs. So a rule either refuses both or serves both.

**Attempt.** Without the rule `recovery_unwitnessed`, both wait for a controller. `TestEarlierGroupOnOldDisksElectsNoLeader` then passes, and
`TestAllReplicasResumeUnprovedWithNoController` and `TestAllReplicasResumeWithNoControllerAndAMinorityOfEmptyDisks` fail.
An intact cluster with no field would take no tag, mode or model and answer no query after any restart, with no way out but the radio.

It was not kept. That restart is ordinary, while the loss needs an old disk and an old manifest at every replica of a group of three or more, which is beyond the guarantees. The first witness stops closing.

**Test.** `TestEarlierGroupOnOldDisksElectsNoLeader` in `internal/replication` is expected to fail.
