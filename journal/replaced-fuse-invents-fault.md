# Replacing a blown fuse as advised places a fault in a live lateral

Found by a tester (a model) on real processes.

**Steps.** The feeder is `cba a1 sa2 a2 sa3 a3 sa4 a4`. sa2 is a fuse (a recloser with no controller), sa3 has no controller, and the fuse fu leads from a2 to l1.
Fault a4: sa2 blows, and sa4 opens. As `outages` advises, close sa2 by hand, and 3 s later run `switches mark sa2 closed`.

**Seen.** The mark warns that the indications place a fault in a2. l1, which is live and healthy, is then listed as dead and `faulted`, and still is 50 s later.
A high alarm says "Fault in l1. Not isolated" and advises opening cba, which drops the whole feeder. It does not happen if sa3 has a controller, or if the mark follows within 50 ms.

**Likely cause.** `Observer.MarkPosition` calls `carrySettledFindings` while sa2 still counts as open and a3 is already measured live. The estimate of that state blames a2, which has no sensor, and the lateral behind it.
`Estimate.receivesSupply` then passes no supply to a segment with a standing finding behind a fuse.

**Open.** `TestReplacedFuseLeavesItsLateralLive`.
