# A plan shows as applied late after a recovery with old disks (open)

Found by `fuzz`, with seed 310036489. Two of five replicas restart with old disks. Later two replicas fail just as a plan's last step is reached, and the plan shows as applied more than 5 s later.

**Open.** The cause is not traced, and no fix was tried. The regression case of this name is expected to fail.
