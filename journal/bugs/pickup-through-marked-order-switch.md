# Automation supplied further load through an order's switch once its step was marked

Found by a tester (a model), on real processes. The command had promised otherwise until the end of the order.

**Cause.** The ban used the predicate for an uncertain position, which a mark ends.

**Fix.** It lasts as long as the order has a step for the switch.

**Cost.** That load waits for the end of the order.

**Test.** `TestMarkedStepCarriesNoPickupUntilItsOrderEnds` in `internal/supervisor/execute/request`.
