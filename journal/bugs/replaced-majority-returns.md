# Two replaced replicas returned as a second cluster

Found by a tester (a model). With two of three replicas unreachable, `replace-replica` wrote both new directories,
although neither manifest reached a majority. The old pair returned, and confirmed a tag that the new cluster lacked.

**Cause.** The command wrote the directory first, and then tried to deliver the revocation.

**Fix.** The directory gets its name only after half of the group, rounded up, has stored the revocation. Every old
majority then has a member that refuses the replaced replica. A check that a majority answers would not do: the first
replacement, once started, would answer for the second.

The refusal points to a restore, which could not change addresses, and now can. An old majority can outlive a restore
too. It ignored the controllers' later witnesses, as a deposed leader may. It now stops if a witness is ahead by more
than any rollback, and a majority has confirmed its leader after that witness arrived. A first version stopped only on
a contradiction of its log, which such a witness is not.

**Not covered.** An old majority that hears no controller of the restored cluster, and copies of a replica's directory.

**Tests.** `TestMajorityIsNotReplacedOneReplicaAtATime` and `TestRestoreMovesTheReplicas` in `deploy`;
`TestClusterStopsOnceAControllerShowsALaterRestore`.
