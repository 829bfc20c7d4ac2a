# A closed mark clears an outage behind a silent indicator

Found by a tester (a model). With the breaker silent, a fault blew a fuse. A crew opened the lateral, which made it `unproved`.
An early closed mark of its tie then cleared it, so the backup's breaker could close onto the fault with no line test.

**Cause.** `IsUnprovedBehindMark` kept the verdict only after an observed trip. A silent controller may have sensed one that it has not reported.

**Fix.** It also keeps the verdict of an outage that only a mark implies, if one of the nearest controllers is silent.

**Cost.** If an unsensed lateral is opened and closed by hand beside a silent controller, its next outage needs a line test or a repair report.

**Test.** `TestTieMarkKeepsAVerdictBehindASilentIndicator` in `internal/supervisor/execute`.
