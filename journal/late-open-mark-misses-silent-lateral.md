# A late open mark reinstates no fault in a lateral whose sensor is silent

Found by a tester (a model) on real processes.

**Steps.** No switch has a line test. s1 supplies a2. The manual switch sl joins l1 to a2. The only controller on l1 is that of an open tie.

1. The tie's radio fails. Then a fault occurs in l1, which is listed as `faulted`.
2. A crew opens sl and closes s1 by hand. l1 leaves the list.
3. After 30 s, an operator marks sl open, and later marks it closed before the crew closes it.
4. An operator opens s1, the crew closes sl, and the operator releases a2.

**Seen.** The open mark lists l1 as `held`, and not as `faulted`. The closed mark removes it from the list, and automation closes s1 onto the fault.

**Likely cause.** `reinstateFaults` in `internal/supervisor/execute/observe/findings.go` does not take effect for l1. With the tie's outdated record, it may have no `AssumedSupplyMs`. This was not traced.

**Open.** `TestLateOpenMarkReinstatesAFaultBesideASilentSensor` in `internal/supervisor/execute` is expected to fail.
