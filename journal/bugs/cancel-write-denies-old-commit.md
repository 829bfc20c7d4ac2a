# CancelWrite called an old committed write cancelled

Found by a tester (a model). That happened once 10,000 later writes had displaced its receipt.

**Cause.** No receipt was taken to mean no commit.

**Fix.** A Bloom filter keeps the expired keys. On a match, the key is barred and the call is refused as unsafe. Refusing every write that matches would also stop a late
repeat, but a full filter would then stop all writes.

**Cost.** 1 MiB in each snapshot after 10,000 keyed writes. By calculation, after a million of them 1 in 55 cancellations is needlessly uncertain. Keys that expired under
an earlier release are not known.

**Test.** `TestWriteOlderThanTheReceiptsIsNotCalledCancelled` in `internal/supervisor/execute`.
