# A restored segment beside a blown fuse is listed as dead for about 40 s

Found by a tester (a model) on real processes.

**Steps.** The feeder is `cba a1 sa2 a2 sa3 a3`. The switch m, with no controller, leads from a1 to x1, and the fuse fu (a recloser with no controller) from x1 to l1.
Fault l1, which blows fu. After 6 s, fault a3: cba trips and closes again.

**Seen.** x1 is live, but 35 s later `outages` lists it as dead, and a high alarm counts its customers as out. The cause is `switch_in_doubt`, with the advice to check the radio of m.
It becomes live after about 40 s, and the report keeps that length for an interruption of 1 s. Without the first fault, x1 returns with a1.

**Likely cause.** x1 has no sensor, and `Estimate.receivesSupply` passes it no supply until the events are compacted. Its loss appears to be matched with the earlier trip of the fuse, and not with that of cba.

**Fixed** by an independent change to the estimate, after which it no longer showed on real processes. `TestSegmentBesideABlownFuseReturnsWithItsFeeder` failed before it.
