# A running copy of a replica's directory lost acknowledged writes

Listed among the [remaining losses](../remaining-losses.md), although it needs neither a lost disk nor an accepted loss. The leader and one follower form one majority, and that follower's copy forms another with the third replica.

**Cause.** There were three, and a test with real controllers showed that the loss was wider than the listed window of a second.

1. The controllers' compare-and-swap covered only the term. A write that was secured after the second leader had read the witnesses was overwritten unseen.
2. A leader that read a lost entry logged the loss, and then overwrote that witness. So the two majorities took the witnesses from each other in turn, and both acknowledged writes.
3. A replica gave up its log for any leader of a higher term.

**Fix.**

1. A leader of another history must acknowledge a status from after the witness's last change. The acknowledgement was already in the message, so the protocol is unchanged.
2. A member of the set that shows a lost entry keeps it until a write quorum has taken the leader's history, every replica matches, or [a restore or a takeover](restore-on-majority-never-serves.md) has accepted the loss.
   Two write quorums intersect, so a leader that lacks a secured entry never gets one.
3. A diverged replica keeps a lost write that it knows as secured until the leader has secured an entry.

The first message of the second leader thus acts as the promise of Paxos. The earlier objection, that a promise at the poll lets any restart depose a leader, does not apply to it.

**Rejected, on paper.** An identity of the directory, such as its inode, cannot tell a running copy from an old disk that was restored with `cp`, and misses a cloned machine.

**Cost.** After a loss, with a replica down and fewer than five unaffected witnesses in contact, nothing is acknowledged and the affected ones take no command, until one of the three conditions holds.
A controller of an earlier release lacks the first rule. `spec/` does not model the copy.

## A holder that restarted

A restart erased what a holder knew as secured, so rule 3 failed. The holder took the other log, and every replica then matched. A tester (a model) lost acknowledged writes so in 7 of 18 random runs on real processes. Three rules had been tried:

| rule | result |
| --- | --- |
| Keep any lost write from a leader that has committed and not secured | The restart still lost the write, and six tests of `replication` no longer converged, since no witness secures their skips. |
| Keep it unless the witnesses allowed this replica's vote | It kept the write through a restart 1 s after the commit. The rule is stricter than the first, so it was dropped for the same tests. |
| The leader withholds its log once a controller has shown a loss | The restart still lost the write, and `TestUncoveredRollbackIsReported` failed. |

**Fix.** The burden of proof is reversed, in `replication/keep.go`. A replica keeps each write that the leader's skips exclude, committed or not, until the leader has secured an entry past that skip,
or six witnesses, sampled since the replica last took part, show nothing that the leader lacks. The earlier attempts lacked that second proof, which lets a bare majority converge, and covered no uncommitted entry.
It replaces rule 3, and needs neither a stored field nor a second sync.

**Safety.** A write that the witnesses secured is on five of them, and the other leader preserves those. Any six include one, and that leader cannot secure through the remaining four, nor through every replica while the holder refuses.
So only a resume, a restore or a takeover discards the write.

**Result.** The tester's 18 runs lost no write. In 7 the copy's majority had acknowledged writes, and the cluster waited for the restore that [the status named](deadlocks-named-no-way-out.md), which kept them all.
With the next fix too, 18 more runs lost none, and 4 needed that restore. Those runs use a copy of the script that follows the status, since the original takes a wait for a failure.

**Cost.** After an unproved election, a replica with a skipped write waits for a round trip to the witnesses, unless the leader has secured an entry. With the radio down too, it stays out, and nothing is acknowledged.
Of 400 fuzzed seeds with failures of replicas, lost disks and unseen rollbacks, none failed before or after.

## A copy that both peers had proved

Every rule above needs a skip between the two histories. If the copy starts while the original is cut off, both peers prove it, and no term is skipped. A test then had both majorities acknowledge writes, and lost one.

**Fix.** Each replica stores the incarnations that it knows, so a later boot has a higher one, even on an old copy. Any majority with the original includes a peer that proved the copy, and so knows that incarnation. On hearing it, the original skips terms, and votes as unproved.

**Failed attempts.** With only its own incarnation stored, an old copy stayed below the original once both peers had restarted, and the write was lost again. So it was when the original skipped from its own term, which lagged by the skip of that restart.
A whole new recovery of the original took the other history as its floor, and elected nobody once the copy had stopped.

**Cost.** One unproved election if a replica has lost its disk, or restarted before its first write, and the only peer that knew the earlier boot returns later. While the original and the copy each reach a peer, and those reach each other, the elections repeat.

**What remains.** A machine that is [cloned with its memory](replica-resumed-from-snapshot.md) gets a new incarnation only if its clock stood still. A peer stores the copy's incarnation only with its next write, so it forgets it if it restarts first.
Its own recovery with the original alone is then unproved, and skips terms. That has no test.

**Tests.** All of `internal/replica/copied_directory_test.go`. Those of the first fix replace an expected failure that demanded that the second majority elect no leader.
It cannot meet that, since its inputs equal those of a restart on an old disk.
