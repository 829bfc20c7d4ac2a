# A backfeed under an order ended the loss of a source

A tester (a model) found it on real processes.

**How it showed.** A crew closed a manual tie under an open order, onto a feeder whose lost source had its breaker closed. The history said that the source had returned, and its alarm ended.

**Cause.** `isBackfed` followed only the recorded positions, so the voltage on the bus counted as the source's.

**Fix.** It also follows each switch with no controller that an open order lets people move.

**Cost.** While such a switch and the closed breaker could join the bus to another source, a true return is logged only after that step is marked, or the order ends.

**Test.** `TestBackfeedUnderAnOrderIsNoReturnOfALostSource`.
