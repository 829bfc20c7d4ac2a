# An intact majority waited for witnesses that it did not need

**Found by** `fenmark fuzz` (seed 61078248). A follower restarted, and took the uncommitted end of the leader's log as its floor. The leader then lost its disk while one substation had no downlink.
With all three replicas up, none led for 14 s, until the downlink returned.

**Cause.** Only a quorum of witnesses could lower that floor. A replica that started at that time would have needed none: with a report from every replica, and an intact majority, the longest log holds every committed entry.

**Fix.** With no leader, a replica that is behind its reports asks for them again. If all come, and the longest log is now shorter, it takes that as its bound, after 1 s of listening to the controllers.
Its vote is unproved, and every commit position of the earlier reports still binds it.

**Safety.** This is the rule of `recovery_unwitnessed`. It can lose an entry only if this replica's disk is old as well, which makes a majority of disks, and no controller shows the entry in that second.

**Tests.** `TestIntactMajorityNeedsNoWitnessesOnceTheHolderOfItsFloorReturnsEmpty` in `internal/replication`, and the regression case of this name.
