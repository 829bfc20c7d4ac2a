# The leader of a forgotten term replaced acknowledged entries

Found by a reviewer (a model), from the code, and then by a randomized test. One old disk was enough.

**History.** B and C restart as a bare majority, and elect C in a skipped term. C pauses before a witness hears it.
B returns on an old disk. A and B skip to a term that is lower in about half of the runs, and acknowledge writes.
C resumes, still as a leader. A and B answered its heartbeats, which proved its stale view, and took its log.
If C had stepped down, its messages had overwritten the witnesses by then, which vouched for it in the next election.

**Cause.** [Setting a log aside](../diverged-log.md) took the higher term for the later history. That holds only if the
abandoned entries follow no unproved election of their own. Otherwise the order of the two elections is unknown.

**Fix.** A replica whose latest committed skip the other log excludes gives that log no vote, and no answer that proves
a view. It takes that log only from a leader that has proved a majority without it. A heartbeat carries the leader's
skips until the follower has acknowledged an entry.

A check of the witnesses before each replacement was the first idea. It fails, since C overwrites them as it resumes.

## Measured

The older randomized test lets the witness see every commit, so it loses no entry and never sets a log aside.
`TestHiddenRollbacksLoseNoSecuredEntry` hides commits from the witness, forks histories, and checks each proved view
against the secured entries. It has 3 or 5 replicas, one witness, crashes during writes, and full, empty and old disks.

| runs | lost a secured entry: before, after | had not converged 40 s after the last fault: before, after |
| --- | --- | --- |
| 2,000, with many disk losses and pauses of up to 8 s together | 49, 9 | 103, 203 |
| 3,000, with many disk losses, or one and long pauses | 45, 0 | not checked |

The second row left out the combination of long pauses and a second lost disk, which the nine losses had.

## The second lost disk

A second reader (a model) reviewed that fix. It holds for a holder that knows its skip as committed, and left three gaps.

1. C overwrote the witnesses as it resumed. A second replica with a lost disk then found that they vouched for C.
2. A recovery by peers took the longest log as complete. Between two forked logs, that may be C's.
3. The check used the commit index. A holder that had not learned of the commit, or not stored it, voted by Raft's rule.

**The loss was not new.** The released bf84d1c9 has it, so setting a log aside did not introduce it. With real replicas
and controllers, an acknowledged tag was lost in 3 of 6 seeds, both in that release and after the first fix. Those are the
seeds in which the forgotten term is the higher. A scripted history with an empty disk lost 20 of 200 in both.

**Fix.** A controller takes a skip of terms only from a leader that acknowledges a status from after its last skip.
That is a compare-and-swap on the witness, with a field that each message already has. The leader already had to commit
a loss that it reads before it sends its own position, and C cannot commit. Reports now carry the skips, and forked ones
prove no recovery. A voter whose uncommitted skip the candidate lacks asks the witnesses. No stored format changes.

Seeds 1 to 2,000, each with many disk losses and pauses of up to 8 s. The test's witness models the controller's rule.

| version | lost a secured entry | had not converged 40 s after the last fault |
| --- | --- | --- |
| bf84d1c9 | 18 | not checked |
| the first fix | 9 | 329 |
| with the replicas' rules alone | 9 | 337 |
| with the controller's rule alone | 1 | 320 |
| with both | 0 | 329 |
| with both, on 5,000 other seeds | 0 | 778 |

Convergence means a new proof at every replica. That check was written anew, so it does not compare with the first table.

**Rejected.**

- An empty replica that votes beside two forked peers, once the witnesses vouch. It cut the stalled runs to 221 with no
  loss. But with controllers of the earlier release it lost 40, so an upgrade of the replicas alone would have done harm.
- A lease on the leader's messages to the field, by reasoning: a suspended clock or a delayed downlink defeats it.
- A wait for every replica while a skip is not secured, by reasoning: an intact bare majority would no longer recover.

## The version of the compare-and-swap

That rule used the time of a status as the version, and exempted a rise of up to four terms. Both gaps reproduced on a controller:
a stale leader three terms ahead overwrote the witness, and so did one at any distance once a rebooted machine's clock had passed the old timestamp.

**Fix.** The version is now the witness's term itself, and no rise is exempt. The message carries the count of terms between the
one that its leader read and its own. That is 0 after an ordinary election, and then takes no byte. Otherwise it shares a varint
whose high bits earlier controllers discard, so the replicas can be upgraded first. `spec/witness.pml` has a counterexample for each of the two gaps.

Adding the boot id to the acknowledgement would have closed only the second gap, at 4 bytes a message.

**What remains.** Forked groups still may need an administrator. Two histories can also reach the very same term, and Raft's
log matching then fails between the replicas too. A replica on an old disk that hears the same messages differs from its earlier boot only in its random draws,
so some chance of that is unavoidable. It is 2^-19 for each election, and a wider range would exhaust the 53 bits that JSON gives a version.
The random test has one witness, so it covers no partial quorum.

**Tests.** `TestLeaderOfAForgottenTermReplacesNoSecuredEntry`, `TestSecondDiskLossBesideAForgottenTermLosesNoSecuredEntry`,
`TestForkedPeersProveNoRecovery`, `TestVoterWithAnUncommittedSkipAsksTheWitnesses` and the random test in `internal/replication`;
`TestTagSurvivesAForgottenLeaderAndASecondOldDisk` in `internal/replica`; `internal/controller/witness_test.go`.
