# Followers answer `unknown` just after a new cluster is ready (open)

Found by `fenmark fuzz`, with five replicas and a 2 ms radio. The cluster is ready 0.6 s after its first start, and two followers answer `unknown` for some switches for 2.5 s more.
A later failure takes 17 s out of the count, so these are 58 of 1,036 states, against a limit of 5%. No answer is false.

**Cause, as far as traced.** Readiness depends on the leader alone. For the last of these switches, the followers' first poll after readiness comes at 2.7 s.
Why they could not use the first statuses was not traced. Those may have arrived before the followers could translate the clock that they echo.

**Why it stays.** No fix was tried. One would have a follower poll again as soon as it can date an echo.

**Test.** `TestRegressions/followers-lack-positions-at-first-start` in `internal/check/fuzz`, expected to fail.
