# A closed mark erases a located fault, and automation then closes onto it

Found by a tester (a model) on real processes. The lateral l1 has no sensor, and the manual switch sl joins it to a2, which the remote switch s1 supplies.

1. A fault in l1 is located in a2 and l1. A crew opens sl and marks it. A repair report for a2 restores a2, and l1 stays `faulted`.
2. An operator marks sl closed before the crew closes it. The answer warns of the fault, but l1 then leaves `fenmark outages`.
3. The operator opens s1, and the crew closes sl while it is dead. Both segments are now only `held`.
4. The operator releases the hold. Automation closes s1 onto the fault, and the breaker trips. With line tests, a test meets the located fault.

No repair of l1 was reported. If s1 opens before the mark, the fault stays listed and s1 stays open. An early closed mark of a manual tie also removes a fault behind a blown fuse from the list.

**Likely cause.** The mark makes l1 live by derivation. `Estimate.IsSettled` finds no unproved loss in a segment with no sensor, so `isDead` in `observe/supply.go` is false, and `markLive` deletes the finding. Only an open mark reinstates it, and admission ignores `assumed_supply_ms`.

**Open.** `TestClosedMarkKeepsALocatedFault` in `internal/supervisor/execute`.
