# A model change removed the witnesses, and a majority acknowledged nothing

Found by a tester (a model) on real processes, with one replica down.

**Cause.** A set of witnesses ends only with its own quorum or with every replica, and a removed controller cannot answer. With every replica up, the change of the set also waited 5 s for an idle entry.

**Fix.** While a replica is missing, a change that leaves too few witnesses is refused. Otherwise the leader replaces the set at once, in three commits.
A replica that fails within those must return before writes are acknowledged, and the status names it.

**Cost.** Such a change waits for the replica, or is applied in parts.

**Test.** `TestWitnessesAreRemovedOnlyWithEveryReplica`.
