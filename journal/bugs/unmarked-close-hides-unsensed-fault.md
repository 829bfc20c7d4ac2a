# A fault behind an unmarked close is placed on the supply side (partly open)

Found by a model that reviewed the fix of [unmarked-close-clears-fault](unmarked-close-clears-fault.md). The manual switch between a2 and a3 is marked open, and a3 has no sensor. A crew closes it with no mark, and a fault in a3 trips the breaker. Only a2 is listed as faulted.

**Fixed.** The close of that switch was later advised, onto the fault. Now a fault beside such a lateral makes the lateral need a patrol first. The repair advice for a2 also asks the crew to check that the switch is still open. A closed mark extends the fault to a3, as before.

**Open.** If a2 is reported repaired while the switch is still closed and unmarked, a close with no line test energizes the fault.

**Why no fix is possible.** A fault in a2, with the switch open throughout, gives the same readings at every controller, and promise 6 then requires that close.
Refusing it would keep every repaired segment beside an open lateral dead. Promise 1 exempts a close that only an unreported move made unsafe.

**Tests.** `TestFaultBesideAnOpenUnsensedLateralNeedsItsPatrol` in `internal/supervisor/execute`. `TestUnmarkedCloseOntoAnUnsensedLateralIsNotEnergized` compares the two histories, and is expected to fail.
