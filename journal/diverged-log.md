# A diverged replica sets its log aside

## Problem

One old disk can lose a write that was committed and not yet acknowledged. A replica that returned with that write kept
its log for the administrator, and neither voted nor followed. With one more replica down, two of three had no leader
([the first case](bugs/diverged-replica-completes-no-majority.md) lists the choices).

## Design

| question | choice | what lost |
| --- | --- | --- |
| What replaces the log? | The leader's snapshot and all its later entries, in one write. | Raft's own snapshot must exceed the follower's commit index, and a leader that needs this follower cannot commit the padding. An emptied log would count as lost, and could not vote if the leader failed. |
| Where does the old log go? | Into a second store, which gets its name once complete, before that write. | An exchange of the running store needs a restart, which the pure core cannot request. |
| Who stops closing? | Any leader. The replica stores the lost position, and names it in every message until the stop is secured. | Waiting for the stop to commit needs the majority that this replica is to complete. |
| When may it vote for a log that lacks its entries? | With a recovery quorum of witnesses, sampled after it last followed a leader. The vote is unproved. | A vote by Raft's rule alone. |

Raft's rule alone is wrong. Let B's disk roll back twice. B and C start a term that secures nothing, and later B and D
start a lower one, in which writes are acknowledged. C's log then has the higher last term, and lacks those writes. Five
witnesses hold them, so C never gets six.

The forwarding of queries by a diverged replica is deleted, since that state now lasts for one transfer.

That argument needs controllers that do not let C overwrite the witnesses:
see [the forgotten leader](bugs/forgotten-leader-replaces-secured-log.md).

## Results

The two shrunk fuzz cases had lost the operator's `resume_closing`, which the fuzzer always draws after such a rollback.
Without it they miss the time limit whatever the replicas do. With it, over 41 seeds each:

| case | runs that break promise 4, before | after |
| --- | --- | --- |
| `diverged-replica-completes-no-majority` | 25 | 0 |
| `applied-late-after-old-disks` | 7 | 0 |

The untraced seeds 600034627 and 600089129 had the same cause, and now pass.

**Tests.** `TestDivergedReplicaCompletesAMajority`, `TestDivergedReplicaAbandonsNoLogWithoutWitnesses` and
`TestOriginalDiskReturnsBesideADivergedPeer` in `internal/replication`; `TestPowerLossAtAnyWriteKeepsTheDivergedLog`.
