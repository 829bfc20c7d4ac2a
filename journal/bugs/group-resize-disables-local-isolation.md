# A backup restored into a new cluster left local isolation off

**Found by** a tester (a model), on real processes. That is the only way to change the number of replicas. The tester's script is lost, so the steps were inferred from the find's name: `admin backup`, a new `init`, `admin restore`, `closing resume`, and a fault with the replicas stopped. With three replicas before and after, no boundary switch opened at `6ad9d68`, and all three do now.

**Cause.** The new cluster has new keys, but the controllers kept grants of the same version, with the earlier peer keys.

**Fix.** Those of key-change-without-leader.md and old-cluster-grant-defeats-tag.md: the leader reissues the grants, and a controller discards the other cluster's state.

**Cost.** None beyond theirs.

**Test.** `TestLogUnderAnotherClustersKeysReissuesGrants`.
