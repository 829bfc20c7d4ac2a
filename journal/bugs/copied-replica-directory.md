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

**What remains.** A restart erases what a holder knows as secured. If it then meets the second leader, it takes that log. Every replica then matches, and closing stays stopped. Three rules were tried against that:

| rule | result |
| --- | --- |
| Keep any lost write from a leader that has committed and not secured | The restart still lost the write, and six tests of `replication` no longer converged, since no witness secures their skips. |
| Keep it unless the witnesses allowed this replica's vote | It kept the write through a restart 1 s after the commit. The rule is stricter than the first, so it was dropped for the same tests. |
| The leader withholds its log once a controller has shown a loss | The restart still lost the write, and `TestUncoveredRollbackIsReported` failed. |

None covers a restart within 500 ms, before the commit index is stored. That needs a second sync before each acknowledgement.
`TestHolderThatRestartsKeepsItsWriteFromTheCopy` is expected to fail.

**Tests.** The other three in `internal/replica/copied_directory_test.go`, which all failed before. They replace an expected failure that demanded that the second majority elect no leader.
It cannot meet that, since its inputs equal those of a restart on an old disk.
