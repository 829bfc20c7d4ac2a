# Three states served nothing, and the status named no way out

**Found by** a tester (a model), in 3 of 18 runs with a copy of a replica's directory, and by a reviewer (a model) who considered an old leader's delayed messages.

| state | the status had | it now has |
| --- | --- | --- |
| Forked logs elect no leader, with every replica up. | no problem | `no leader elected`, with the number of witnesses whose entries that log lacks |
| A write quorum of witnesses shows lost entries, so the leader secures nothing. Delayed messages of a forgotten leader give the same readings as a second majority. | "repair the radio" | also that `closing resume` accepts the loss |
| A replica keeps its log from that leader. | `log diverged` | `log kept`, and to restore from that replica |

The first is a catch-all: any replica that reaches a majority and has known no leader for 10 s names it, unless it has a more specific cause.
A secured entry is on a write quorum of witnesses or on every replica. So with all nine heard, the log that lacks the fewest has the acknowledged writes, unless the radio was down when they were made. The operator therefore keeps every backup.

**Rejected, on paper.** Electing the log that the witnesses vouch for would end the first and the third state with no operator. But a history that every replica had secured during a radio outage looks the same
once one replica returns on a disk from a forgotten history. So `forked-histories-elect-nobody` stays.

**Tests.** `TestForkedReplicasWithNoLeaderNameTheLogToRestore`, `TestCopyOfARunningReplicaLosesNoAcknowledgedWrite` and `TestWriteOfTheCopysMajorityIsKeptOnceTheCopyHasStopped` in `internal/replica`.
