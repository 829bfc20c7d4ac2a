# Faults that the readings do not locate

These cases stay expected failures. In the first three, a second history gives the same readings, and restricting both would strand healthy load in the more common one.

| case | true history | history with the same readings |
| --- | --- | --- |
| `located-fault-tested-after-unmarked-close` | A manual tie is closed with no mark, and a fault lies beyond it. | The tie is open, and the fault lies before it. |
| `two-faults-in-loop-share-one-entry` | Two faults start together in an unmarked loop over a lost source. The current of the second leaves the first's zone through a recloser. | Only the second fault exists, and that recloser fails to trip. |
| `lost-majority-repeats-failed-test` | A repair precedes a failed test, but a failover commits its report after that test. | The repair follows the test. |

In the last case, the report is committed before the second test, and only its answer comes later. The audit dates it by that answer.

Two more are defects.

- `paused-leader-tests-located-fault`: a lossy radio delays the report of an entry until its controller counts as silent. A further wait of 2 s before such a test lowered the failures from 4 to 2 in 120 runs, and delayed every restoration beside a silent controller, so it was dropped.
- `open-mark-unlists-tripped-manual-recloser` is [fixed](bugs/open-mark-unlists-tripped-manual-recloser.md).

## The two histories, played

Each pair was played with instant sensors, and the counts of each switch's sensed changes were compared.

| case | result |
| --- | --- |
| `open-of-unmarked-backfeed-is-not-held` | The same counts as for a later loss of that source, until the first command. `TestOtherHistoriesGiveTheSameReadings` shows that. Only the measured currents may differ, and the leader keeps none from before a loss. |
| `located-fault-tested-after-unmarked-close` | The same, but that the closed tie of the far segment senses no sag in the loop. A switch in a loop may sense none, so that was not used. |
| `two-faults-in-loop-share-one-entry` | **They differ, so the first table is wrong for this case.** The current also passes two breakers that do not trip, and a breaker never fails. That shows a second fault nearer to the source, in any of the zones between. Each of those [now needs a repair report](bugs/two-faults-in-loop-share-one-entry.md). |

For `paused-leader-tests-located-fault`, the wait that a silent boundary gets was also given to the reason `outer_flags_only`. That lowered the failures from 6 to 2 in 150 runs, and was dropped again, since no timeout rules out a lossy link.

A third attempt with that wait left 2 of 101 runs failing. In seed 50, the report arrives 11 ms after the wait has ended.

`TestOtherHistoriesGiveTheSameReadings` also plays the other histories of `two-faults-in-loop-share-one-entry`, `early-open-mark-of-fuse-clears-fault`, `paused-leader-tests-located-fault` and `lost-majority-repeats-failed-test`.
The second and the fourth count as limits. The first and the third stay known issues, since a review found that a better rule or a longer wait can still improve them.
