# An order whose close was done kept a whole feeder from picking up load

Found by `fenmark fuzz`, as seed 880000162 of `--ordinary --practices --with crews,undeclared-work,orders`. A crew closed a breaker under an order, and left the order open.

**Cause.** Automation [supplies no further load](pickup-through-marked-order-switch.md) through a switch that has a step, since a crew may be operating it.

**Fix.** That excludes a switch whose own controller reports it closed, if no step opens it.

**Why it is safe.** The order has no move left for that switch. A report, unlike a mark, follows its move. Admission still checks the order's zones and reservations, and an open by hand is held as any other.

**Tests.** `TestReportedCloseOfAnOrderCarriesAPickupUnlessAStepOpensIt` in `internal/supervisor/execute/request`, and `TestRegressions/pickup-through-reported-order-close`.
