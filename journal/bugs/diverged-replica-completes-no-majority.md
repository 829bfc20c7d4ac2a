# A replica that holds a lost write completed no majority

Found by `fenmark fuzz` (seed 300068161). One old disk loses an unacknowledged write, and its other holder returns. That replica keeps its log for the administrator, and all closing stops.
The leader then fails, and the other two elect nobody until it returns. The auditor counts them as a majority.

**Cause.** The wait was deliberate: following the others would erase the only copy of an operator's write.
A commit needs both running replicas to hold one log, which leaves these choices:

| choice | result |
| --- | --- |
| The diverged replica leads. | The writes that the others have acknowledged since are lost. |
| It votes, and keeps its log. | The leader commits nothing. |
| It takes the other's log. | Its own write is lost. It cannot tell that this was never acknowledged: the same logs follow if two witnesses lost their disks too. |
| It first sets its log aside, as it does a corrupt one. | Nothing is lost. This needs a crash-safe exchange of a running store, and a record that the copy awaits an administrator. |

**Fix.** [The last choice](../diverged-log.md).

**Test.** The regression case of the same name in `internal/check/fuzz`.
