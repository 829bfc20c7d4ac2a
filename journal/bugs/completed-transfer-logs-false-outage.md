# The completion of a transfer by hand logs a false outage

**Found by** a tester (a model). It is open. A crew opens a manual switch and closes a manual tie under an order, and marks neither. The completion logs that the moved segments lost supply and are held, under a second incident.
In the test they have supply again 0.1 s later, a correction withdraws that outage, and the report has only the true one. Load with no sensor was not examined.

**Cause,** from reading the code. `EndOrder` records the final positions as marks, one at a time. After the open and before the close, the moved segments have no recorded supply.

**No fix was built.** Recording the closes first would record a loop instead. Deriving the supply once, after all moves, changes which segments an open mark holds, and needs a sweep of the holds.

**Test.** `TestCompletionOfATransferLogsNoOutage` in `internal/history` is expected to fail.
