# An early closed mark still erases a fault before a silent sectionalizer

Found by a tester (a model) on real processes.

**Steps.** No switch has a line test. s1 supplies a2. The manual switch sl joins l1 to a2, and the closed remote switch sl2 joins l2 to l1.

1. The radio of sl2 fails. Then a fault occurs in l1. a2, l1 and l2 are listed as `faulted`.
2. A crew opens sl, and it is marked open. After its repair report, a2 is restored.
3. An operator marks sl closed before the crew closes it.
4. After 30 s, an operator opens s1, the crew closes sl, and the operator releases a2.

**Seen.** l1 and l2 stay listed at step 3, but have left the list before step 4. Automation then closes s1 onto the fault.

**Likely cause.** The delay suggests a compaction. `needsClosedMark` in `internal/supervisor/execute/observe/compact.go` lets the mark go if `IsMeasuredLive` holds behind it, and the outdated record of sl2 shows both of its sides live. This was not traced.

**Open.** `TestClosedMarkKeepsAFaultBeforeASilentSectionalizer` in `internal/supervisor/execute` is expected to fail.
