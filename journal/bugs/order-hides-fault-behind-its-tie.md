# After an order, automation closed onto a fault behind that order's tie

Found by a tester (a model), on real processes. The crew had closed the tie and opened it again, and the fault was
listed on its supply side.

**Cause.** The zones of the count rule followed the recorded positions.

**Fix.** A switch under an order counts as closed from the opening of the order, and no supply is proved through it. The
end of its step logs that it may have been closed until then.

**Cost.** A fault beside an order makes both sides suspects, if both lost their supply.

**Test.** `TestFaultBehindTheTieOfAnOrderIsASuspect` in `internal/supervisor/execute/request`.
