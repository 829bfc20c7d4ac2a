# An early closed mark erases a fault whose sensor is silent

Found by a tester (a model) on real processes.

**Steps.** No switch has a line test. The manual switch sl joins the lateral l1 to a2, which s1 supplies. The only controller on l1 is that of an open tie.

1. The tie's radio fails. Then a fault occurs in l1. Both a2 and l1 are listed as `faulted`.
2. A crew opens sl, and it is marked open. After its repair report, a2 is restored.
3. An operator marks sl closed before the crew closes it.
4. An operator opens s1, the crew closes sl, and the operator releases a2.

**Seen.** At step 3, l1 leaves the list of outages. At step 4, automation closes s1 onto the fault, or tests it if s1 has a line test. A blown fuse in place of sl, a silent sectionalizer in place of the tie, and a failed line test in place of the trip give the same result. If the radio fails only after the fault, l1 stays `faulted`.

**Likely cause.** The last record of the silent tie shows l1 live, so its `phase` is a live one and not `unmeasured`. `receivesSupply` and `hasFailedTestBehindMark` in `internal/supervisor/estimate` withhold a marked supply only from an `unmeasured` segment. `markLive` likewise records no `AssumedSupplyMs`, so a later open mark leaves l1 only `unproved`.

**Open.** `TestClosedMarkKeepsAFaultBesideASilentSensor` in `internal/supervisor/execute` is expected to fail.
