# Replacing a blown fuse as advised places a fault in a live lateral

Found by a tester (a model) on real processes.

**Steps.** The feeder is `cba a1 sa2 a2 sa3 a3 sa4 a4`. sa2 is a fuse (a recloser with no controller), sa3 has no controller, and the fuse fu leads from a2 to l1.
Fault a4: sa2 blows, and sa4 opens. As `outages` advises, close sa2 by hand, and 3 s later run `switches mark sa2 closed`.

**Seen.** The mark warns that the indications place a fault in a2. l1, which is live and healthy, is then listed as dead and `faulted`, and still is 50 s later.
A high alarm says "Fault in l1. Not isolated" and advises opening cba, which drops the whole feeder. It does not happen if sa3 has a controller, or if the mark follows within 50 ms.

**Cause.** The lasting supply of a3 ended the loss that a2 had inherited from it. The fuse was still logged as tripped, and a2 has no record of its own, so `findSightedCut` added a second loss to explain the trip.
a3 did not share that loss, so no current left its zone, a2 and l1. The mark then carried that verdict.

**Fix.** A fuse's trip implies no further loss of an unmeasured segment if switches with no controller that count as closed join it to a segment that is measured live (`sharesUnknownSupply`).
The first version did not reach across a sectionalizer with a mark, and needed the sensor to have echoed a message that followed the trip's entry. A model reproduced the same fault in both cases. Observed losses and carried findings count as before.

**Cost.** This assumes that nobody has opened such a switch without a mark.

**Tests.** `TestReplacedFuseLeavesItsLateralLive`, and the same with `BesideAMarkedSwitch` and `BesideASecondFuse`. The last passed with the first version too.
