# An unproved election cancelled a return between its open and its close

Found by a tester (a model), with a lone replica, whose every restart is unproved.

**Cause.** The switch to close was unverified for a command's lifetime and travel. That exceeds the timeout of a blocked step, so the plan was cancelled and the return withdrawn. A restoration then supplied the load.

**Fix.** A plan that has interrupted customers waits for that verification, which a restoration would need too. A silent controller still cancels it.

**Test.** `TestReturnMakesItsCloseAfterAnUnprovedElection`.
