# A verdict becomes stricter with no new observation (open)

Found by a model in the [review of the checks](review-of-check-changes.md), with `fenmark fuzz`. After two faults on one feeder within 0.3 s, a dead segment first needs nothing.
At least 5 s after the last observation, it needs a line test (the case of seed 81491808, under seed 42), or a repair report (seed 297000636, in which the replicas also restart).
The auditor reports no violation in either run.

**Cause.** Not traced. Either the earlier verdict allows too much, or the later one keeps a healthy segment dead.

**Tests.** `TestRegressions/verdict-tightens-after-missed-passage` and `TestRegressions/verdict-tightens-after-restarts` in `internal/check/fuzz`, both expected to fail.
