# The audit log held nothing of a long request

Found by a tester (a model). A forecast of 96 steps was listed as a digest.

**Cause.** A receipt, which snapshots keep, replaced a request above 2,000 bytes by its digest, and the audit event came from the receipt.

**Fix.** The log entry also carries the whole request, and the state drops it. The event's sentence comes from the whole, and its `request` is cut.

**Cost.** Such an entry grows by the request's size as JSON.

**Test.** `TestLongRequestIsInTheLogAndNotInTheState` in `internal/supervisor/execute`, and `TestLongRequestIsAuditedWithItsStart` in `internal/history`.
