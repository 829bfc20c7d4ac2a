# A cleared temporary fault returned at an open mark

**Found by** a tester (a model), in 3 of 3 runs on real processes.

**How it showed.** Up to a day after a reclose had cleared a fault, planned work on a manual switch upstream listed five healthy segments as faulted.

**Cause.** An open mark reinstates a fault whose end was only assumed, since the open may have come first. It did that across controllers, and where a sensor had measured the supply through that very switch.

**Fix.** It stops at a controller in contact, and spares a segment if a lasting supply since then can only have passed the marked switch.

**Cost.** None seen. **Test.** `TestOpenMarkReinstatesNoFaultThatAMeasuredSupplyHasEnded`.
