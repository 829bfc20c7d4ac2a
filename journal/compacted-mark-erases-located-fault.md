# An early closed mark erases a located fault after 20 s, and automation then closes onto it

Found by a tester (a model) on real processes.

The remote switch s1 supplies a2. A lateral with no sensor hangs on a2: manual sl, l1, manual sl2, l2. No switch has a line test.

1. A fault in l2 is located in a2, l1 and l2. A crew opens sl and marks it. a2 and l1 are reported repaired. a2 is restored, and l2 stays `faulted`.
2. An operator marks sl closed before the crew closes it. l2 stays listed at first, but 20 to 30 s later `fenmark outages` is empty.
3. The operator opens s1, the crew closes sl dead, and the operator releases the hold.
4. Automation closes s1 onto the fault, and the breaker trips. No repair of l2 was reported.

**Control.** With no wait in step 2, l2 stays `faulted` and s1 stays open.

**Likely cause.** The mark makes the repaired l1 live by derivation, so sl has no dead side. After `compactionDelay`, `compactEvents` (execute/observe/compact.go, case `hasLiveMark`) drops its sighting, although no sensor has confirmed the close.
sl is then an `isUnmovedJoint`, so `sharesLastingSupply` gives l2 the supply of a2, and `findStandingFinding` ends its finding.

**Open.** `TestCompactionOfAClosedMarkKeepsALocatedFault` in `internal/supervisor/execute`.
