# An operator's open stayed `failed`, although its switch had opened before anyone saw that

Found by `fuzz`, seeds 400158081, 600040510 and 600125287.

**Cause.** A trip or a grant completes an operator's failed open only if it came first. The leader compared it with the time at which it proposed the failure. With slow disks or a failover, clients see the failure seconds later.

**Fix.** The comparison is with the commit, plus 0.4 s for the clients. A new leader takes the failures in the last 3 s of its inherited log as committed at its own start.

**Wrong guess.** A margin of 5 s, the age that an answer may have, stranded load. An applied open holds its switch, so a trip 1.5 s after the operator had seen the failure held a whole feeder.
The leader cannot know when a client looked, so a trip within a few tenths of a second of that can still fall on the wrong side.

**Tests.** `TestTripCompletesAnOperatorsOpenOnlyUntilItsFailureCanBeSeen`, and the regression cases `seed-400158081`, `trip-before-failure-commits` and `trip-before-slow-failure-commit`.
