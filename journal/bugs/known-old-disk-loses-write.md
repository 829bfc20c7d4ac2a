# One old disk lost an acknowledged write

Found by `fenmark fuzz` (seed 20460575), and shown on real processes by a tester (a model). A and B committed a `closing stop`. A died, B returned on an old disk, and B and C elected a leader that closed a tie.
The manual had called this not covered.

**Cause.** Two majorities of three may share only the replica that rolled back. B and C then hold exactly what they would hold if the write had never left A, so no rule among the replicas can tell.

| option | result |
| --- | --- |
| Four replicas | Quorums share two. It does nothing for three or five. |
| Wait for every replica | No write while one is down. |
| Count controllers in both quorums | Kept. They already stored the last committed position. |

**Fix.** A write is acknowledged once every replica has it, or once five of nine witnesses have saved its position and a majority has then answered again. A restarted bare majority must hear six.
The model in `spec/secure.pml` has a counterexample without that last round, and without the sixth witness.

The first version buried the leader's answer among the followers' refusals, and called the outcome unknown. The client now says that the write is in effect, and why it waits.

**Cost.** See the figures in [the manual](../../docs/replication.md#acknowledgements). The peer protocol has version 2.

**Tests.** The seed, `TestAcknowledgedWritesSurviveOneBadDisk` on real processes, `TestAcknowledgedWriteSurvivesOldDiskAndOneEmptyWitness` and `TestTimeoutNamesAWriteThatIsCommittedButNotAcknowledged`.
`fuzz` checks each acknowledged write against every later leader, and catches the planted defect `ack-before-secured`.
