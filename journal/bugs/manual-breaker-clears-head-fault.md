# Behind a breaker with no controller, faults counted as clear or doubtful

Found by a tester (a model), on real processes. A fault in the first zone counted as clear, and automation closed onto it after the breaker's open mark. A fault further out was only doubtful, and was line-tested.

**Cause.** Such a breaker was no terminal of its zone, so the count rule saw no supplier. A zone with no supplier and no flag balanced, and flags with no source were a contradiction. `fuzz` never drew such a breaker.

**Fix.** Every breaker bounds its zone, and one with no controller counts as silent. The new feature `manual-breakers` then failed 11 of 60 seeds, since the estimate excluded the breaker's trip where its zone had flagged nothing. Only a lasting supply excludes that now, and none of those seeds fails.

**Cost.** After a trip, the first zone needs a line test or a repair report unless an exit clears it, as behind a silent breaker.

**Test.** `TestFaultBesideBreakerWithNoControllerIsNotClear` and `TestFaultBehindBreakerWithNoControllerIsLocated`.
