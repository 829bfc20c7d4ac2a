# A tie that met a bolted fault stranded the feeder that supplied it

Found by a developer (a model) in a simulated scenario. It was a regression of the rule that follows exits toward another source, and was in no release.

**Cause.** That rule awaited the report of each switch beyond the tie that had recently been closed. Behind a collapse no voltage returns, so such a switch never reports the loss, and the whole supplying feeder stayed `unproved`.

**Fix.** A real device with an indicator that was dead throughout the loss ends the trace.

**Why that is safe.** Its adapter records fault current with no voltage as a supply and a loss, so one outage that covers the time bounds of the loss shows that none passed it. A late or lost report, a new cabinet and an indicator that is
marked bad give no such outage, and the rule applies as before.

**Test.** `TestTieThatMeetsABoltedFaultStrandsNoSupplier`.
