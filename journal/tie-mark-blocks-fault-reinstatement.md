# An early closed mark of a tie stops a late open mark from reinstating a fault

Found by a tester (a model) on real processes.

**Steps.** No switch has a line test. The lateral l1 has no sensor. The manual switch sl joins it to a2, and the manual tie tl to feeder b.

1. A fault in l1 is listed. A crew opens sl and closes s1 by hand, which restores a2. l1 leaves the list, since sl counts as closed.
2. An operator marks tl closed, before the crew closes it, and then marks sl open.
3. An operator opens the breaker of b, the crew closes tl, and the operator releases b.

**Seen.** l1 is not listed after step 2, and automation closes the breaker onto its fault. With the marks of step 2 in the other order, l1 is `faulted` and the breaker stays open.

**Likely cause.** `reinstateFaults` in `internal/supervisor/execute/observe/findings.go` requires `record.Dead`. The unconfirmed closed mark of tl keeps l1 live.

**Open.** `TestOpenMarkAfterATieMarkReinstatesAFault` in `internal/supervisor/execute` is expected to fail.
