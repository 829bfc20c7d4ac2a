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
- `open-mark-unlists-tripped-manual-recloser`: a recloser with no controller trips, and the indicators locate the fault beyond the next controller, so no incident opens. An open mark between the two then explains the
  loss of voltage, and the segment between the recloser and the mark shows as live. A fix must keep an inferred trip when a later mark gives another explanation.
