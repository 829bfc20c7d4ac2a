# A finished plan was shown as applied over 5 s late (K15)

Found by `fenmark fuzz`, in the seeds 930052065 and 930065488. In both, a majority was reachable and had no leader for about 4 s.

| cause | fix (`replication/election.go`, `wire.go`) |
| --- | --- |
| Two replicas with a round trip of 1 s had lengthened their timeouts eightfold. When a close third one returned, they still waited 2.3 s. | A new voter ends the backoff of a group with no leader. |
| With 40 ms between replicas, two pre-votes crossed and both succeeded. The split vote cost 1.3 s on slow disks. | A replica that grants a pre-vote to a lower index abandons its own. |
| Voters waited 0.5 s more for a candidate that was paused. | That wait ends when the candidate's notices do. |
| A replica that had skipped terms ignored a request for a vote in a lower one. The others finished an election that its first answer then voided. | It rejects the request, with its term. |

The table gives the simulation seeds under which each shrunk case broke a promise, as the fixes were added.

| fixes | 930052065 | 930065488 |
| --- | --- | --- |
| none | 49 of 100 | 59 of 100 |
| first two | 0 of 200 | 10 of 200 |
| first three | 0 of 300 | 6 of 300 |
| all | 0 of 400 | 0 of 400 |

**Cost.** None in formats. No rule on who may vote or lead changed. If the new voter is distant too, the backoff is measured again.

**Tests.** `TestRegressions/seed-930052065` and `seed-930065488` in `internal/check/fuzz`.
