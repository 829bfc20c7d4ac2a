# The audit panicked on a normally open feeder breaker

Found by a tester (a model), with one fault on such a network.

**Cause.** That feeder has no segment. The auditor read its first one in four places, and found a switch's feeders only through its segments.
So it also accepted an automatic close of that breaker while its feeder was disabled, as the supervisor had.

**Fix.** It takes the segment across the breaker, and the modes of the feeder that a breaker heads. The product is unchanged.

**Test.** `TestFeederWithANormallyOpenBreakerIsAudited` in `internal/check/audit`.
