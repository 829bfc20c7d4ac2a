# A breaker in local mode leaves load dead after its source returns

**Found by** a tester (a model), on real processes. A reclosing breaker is in local mode while its source is lost for 10 s. Automation opens the motor switch behind it instead, and does not close it after the return.

**Cause.** That switch has no line test, and the breaker's reclosing cannot be blocked. So it is `unblockable-recloser-strands-load`, with local mode in place of silence.

**Open.** No fix was tried.

**Test.** The case `local-breaker-strands-load-after-source-return`, which is expected to fail.
