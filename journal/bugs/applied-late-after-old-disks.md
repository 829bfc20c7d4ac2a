# A plan shows as applied late after a recovery with old disks

Found by `fuzz`, with seed 310036489. Two of five replicas restart with old disks. Later two replicas fail just as a plan's last step is reached, and the plan shows as applied only after they return, 14 s later.

**Cause.** The old disks lose an unacknowledged write. Replica 0 returns with it, and keeps its diverged log. So only two of the three running replicas can elect a leader.
This is [the wait beside a diverged replica](diverged-replica-completes-no-majority.md), with five replicas.

**Fix.** It [sets its log aside](../diverged-log.md).

**Test.** The regression case of this name.
