# A new cabinet's late report of a trip cleared the fault

Found by `fuzz`, with seed 5101026. A breaker with a new cabinet tripped, and was not heard for 3 s. Once it reported, its faulted segment counted as clear, and **the breaker tested the located fault**.

**Cause.** No report carries a cabinet's state before its first event, so the leader derives it. It took the breaker as closed before the trip only if the log still showed it closed,
but the neighbours had meanwhile proved it open. The record then began with an open breaker, whose passage counted as a false flag.

**Fix.** A first event that shows a trip follows a closed state, unless the switch had itself reported a trip and nothing suggests a close since.

**Cost.** None.

**Test.** `TestRegressions/new-cabinet-after-inferred-trip` in `internal/check/fuzz`.
