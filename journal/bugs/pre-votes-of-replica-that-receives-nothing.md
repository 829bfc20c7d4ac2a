# A replica that received nothing kept the other two from electing a leader

Found by `fuzz`, with seed 400069988. The links between replicas have a delay of 100 ms, and the leader, replica 0, stops receiving. A finished plan showed as applied only when that ended, 10 s later.

**Cause.** Since [K15](k15-plan-shown-applied-late.md), a replica that grants a pre-vote to a lower index abandons its own. Replica 0 received no grant, so it repeated its pre-vote about once in each round trip, and ended nearly every other campaign.

**Fix.** A replica yields to each peer at most once for each term. No rule on who may vote or lead changed.
In 122 runs, the case's failures fell from 7 to 0, and those of `seed-930052065` from 3 to 0.

**Cost.** Pre-votes that cross a second time can split the vote, which the candidates' precedence then resolves.

**Test.** `TestRegressions/pre-votes-of-replica-that-receives-nothing` in `internal/check/fuzz`.
