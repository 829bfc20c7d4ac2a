# A late replica deposed the leader that was about to prove it

Found by `fenmark fuzz` (seed 5101115), as a remainder of [K15](k15-plan-shown-applied-late.md). Three of five replicas restart with 500 ms syncs and 100 ms links, and a fourth follows.
A plan showed as applied over 5 s late in 3 of 202 runs.

| cause | fix (`internal/replication`) |
| --- | --- |
| The fourth replica's 2 s wait for a proof ended 40 ms after the others had a leader. Its skip of terms forced a second election, of 1.9 s. | It waits up to 4 s while it sees votes being saved, or a leader's heartbeats. |
| A replica that had yielded to a lower index campaigned again within the round trip, and counted the late grants of its abandoned pre-vote. The split vote cost 1.2 s. | It waits 250 ms after yielding. |
| Each replica skipped to its own term, and learned the highest only when its first pre-vote was rejected, 0.45 s later. | A replica sends that rejection to its recovering peers as it joins. |
| Adopting a skipped term counted as a failed election, and doubled the timeouts. | Only a term with a candidate or a leader counts. |
| A candidate gave up after 250 ms, just before the notices of voters whose disks had become slow. | It waits 300 ms, and longer as the notices show a running write. |

Campaigning at once after a skip, 20 ms apart by index, was tried and removed. It saved up to 0.7 s here, but split the vote or began one in a lower skipped term,
and `skipped-term-delays-election` then failed 10 of 122 runs. The last two causes showed during that attempt.
Without the second fix, 9 of 202 runs failed, and without the third, 3 of 302.
`skipped-term-delays-election` also pauses the new leader, so it needs two elections on 500 ms syncs. It failed 5 of 302 further runs before these fixes, and fails 3 after them. That needed [another fix](second-election-on-slow-disks.md).

**Cost.** A split vote takes 50 to 300 ms longer, and so can an election whose first candidate fails. No rule on who may vote or lead changed.

**Test.** `TestRegressions/late-join-during-election` in `internal/check/fuzz`, which passed 302 of 302 runs.
