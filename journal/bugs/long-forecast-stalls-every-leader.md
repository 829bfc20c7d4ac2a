# One valid forecast stalled each leader in turn

Found by a tester (a model). With 8,760 steps and two faults, there were 11 elections in 40 s.

**Cause.** Each check solved the normal state at every scale of the forecast, and the cache of 256 solutions never hit. Each view also copied every step.

**Fix.** The term keeps the distinct scales sorted. A check finds by bisection where the normal state reaches a limit, and solves at most 64 scales.

**Cost.** A state that needs more scales is refused. That takes a dense forecast, and over 24 elements that reach their limits at different scales in the normal state.

**Tests.** `TestLongForecastIsCheckedExactlyWithBoundedWork` in `internal/supervisor/limits`.
