# A replica that holds a lost write completes no majority (open)

Found by `fenmark fuzz` (seed 300068161). One old disk loses an unacknowledged write, and its other holder returns. That replica keeps its log for the administrator, and all closing stops.
The leader then fails, and the other two elect nobody until it returns. The auditor counts them as a majority.

**Not fixed.** The wait is deliberate, and [documented](../docs/replication.md#what-is-not-covered): following the others would erase the only copy of an operator's write.
A commit needs both running replicas to hold one log, which leaves these choices:

| choice | result |
| --- | --- |
| The diverged replica leads. | The writes that the others have acknowledged since are lost. |
| It votes, and keeps its log. | The leader commits nothing. |
| It takes the other's log. | Its own write is lost. It cannot tell that this was never acknowledged: the same logs follow if two witnesses lost their disks too. |
| It first sets its log aside, as it does a corrupt one. | Nothing is lost. This needs a crash-safe exchange of a running store, and a record that the copy awaits an administrator. It was not tried. |

So with one log on each replica, only the wait loses nothing. The last choice would bring back queries and commanded opens, but no close, since the loss has stopped closing until a person resumes it.

**Test.** The regression case of the same name in `internal/check/fuzz`, which is expected to fail.
