# The audit passed a run in which a falling forecast overloaded a feeder

Found by a tester (a model). A feeder with a capacitor carried 1,032 kVA against 950 kVA after the forecast fell.

**Cause.** The auditor shared the product's assumption that less load means less current. It skipped falling steps and the end of cold load.

**Fix.** It checks both. A path now counts as feasible only if it keeps the limits at every remaining scale, with and without cold load.
Judged at the peak alone, the time limit would demand the close that the rating forbids in this very run.

**Cost.** The audit solves each path once for each remaining scale.

**Tests.** `TestPromise3CoversFallingLoad` in `internal/check/audit`.
