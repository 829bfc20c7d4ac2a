# Removing a replica proved that no entry was lost

A model found it by reading, in [the review of the group change](../group.md#a-second-reading).

**Cause.** After an unproved election, a silent switch leaves its doubt once every replica has matched the log and none has discarded an entry.
`set-group` may remove a replica that is down. If that one held the only copy of a lost close, the others then gave the proof by themselves.

**Fix.** Before the final entry, the leader raises the discarded index if a leaving replica has not matched since the latest skip of terms.
Every message and every store already carries that index.

**Test.** `TestRemovalOfAnUnmatchedReplicaDoesNotProveTheLogComplete`. It checks the index, and does not play the lost close.
