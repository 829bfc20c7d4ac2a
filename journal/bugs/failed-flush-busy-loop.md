# A failed flush of the log was retried in a busy loop

Found by a tester (a model) on real processes. A replica that started on a full disk logged 33,000 errors in 10 s, never answered, and ignored SIGTERM.

**Cause.** Pebble passes a failed flush or compaction to `BackgroundError` and retries at once, and `Open` waits for its flush.

**Fix.** The store checks the free space before it opens, and fails with the required size. Any other background error ends the process, as a failed write does.
Corruption only fails the next write, so that a start can still set the store aside.

**Tests.** `TestOpenOnFullDiskFails`, `TestFailedFlushEndsProcess`.
