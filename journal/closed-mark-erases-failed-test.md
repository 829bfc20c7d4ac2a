# An early closed mark erases a failed line test, and a switch with no line test then closes onto that fault

Found by a tester (a model) on real processes.

s3 (line test) and a tie (no line test) can supply a4. The manual switch sm joins a4 to m1, which has no sensor.

1. With s3 open, a fault begins in m1. A close of s3 fails its line test: a4 and m1 are `faulted`.
2. A crew opens sm and marks it. a4 is reported repaired, and the holds are released. a4 is restored, and m1 is `failed_line_test`.
3. An operator marks sm closed before the crew closes it. m1 leaves `fenmark outages` at once.
4. The operator opens s3, the crew closes sm dead, and the hold is released. With s3 on local, automation closes the tie onto the fault, and the backup's breaker trips.
   Otherwise s3 repeats the failed test. An operator's close of the tie is admitted too.

If sm is marked open again after step 3, m1 is only `no_path`.

**Control.** If s3 opens before the mark, m1 stays `faulted` and nothing closes.

**Likely cause.** `receivesSupply` (estimate/supply.go) withholds a derived supply only for a standing finding of at least `Doubtful`, and ignores failed tests.
`isConfirmedLive` is true for a derived supply with no sensor, so the failed set has no suspect, is void, and `markLive` removes it.

**Open.** `TestClosedMarkKeepsAFailedTest` in `internal/supervisor/execute`.
