# A verdict changed back and forth with no new observation

Found by a model in the [review of the checks](review-of-check-changes.md), with `fenmark fuzz`. After two faults on one feeder within 0.3 s, a dead segment beside a fuse
alternated every few seconds between needing nothing and needing a line test or a repair report.

**Cause.** The verdict depended on whether the losses on the fuse's two sides were provably apart. The estimate took clock bounds from each switch's newest status too, which is not logged.
A quick heartbeat proved the order, and the next, slower one replaced it. Both verdicts were safe, but the proof was lost.

**Fix.** After a status beside a dead segment with a silent switch or a failed test, the leader also estimates from the logged bounds alone. If a verdict or a failed set differs, it logs the statuses' bounds.

**Cost.** Two estimates for each such status, and rarely a log entry. The first proof may still come late: in 3 of 2,500 seeds of the first case, it came over 5 s after the last event.
The truth monitor therefore counts such an entry as an observation.

**Tests.** `TestRegressions/verdict-tightens-after-missed-passage` and `TestRegressions/verdict-tightens-after-restarts` in `internal/check/fuzz`.
