# An open just after a sag kept a blown fuse off the outages

Found by a tester (a model), with no failure. A fuse blew behind a breaker with no indicator, and an operator opened a switch of that feeder 1.5 s later. The lateral was never listed.

**Cause.** Any change on the feeder before the examination counted as the explanation of the sag, and so did any on another feeder of the source.

**Fix.** Only a change that a fault may have caused does: a trip, a flag, a failed test, a loss with a sag, or a record that may lack one. After any other, the drop in current shows nothing, so every fuse before the first indicator is a candidate.

**Cost.** If that sag came from a feeder whose controllers are all silent, those laterals are `possible_trip` until a patrol.

**Test.** `TestOpenJustAfterASagHidesNoBlownFuse`.

## A fuse that blows at a reclose

Another tester (a model) found that the trip of a fuse-saving breaker with no indicator also hid the fuse that blew at its reclose (`fuse-saving-trip-unlists-blown-fuse`).
A sag that follows the report of the breaker's last loss now counts, if the reclose has held and no other switch has flagged or tripped. `TestFuseThatBlowsAtTheRecloseOfABreakerWithNoIndicatorIsListed` shows it.

It stays hidden if one report carries both sags, as on a slow radio. Only a breaker's sags are examined, so a fuse-saving recloser with no indicator hides it too, unless an indicator lies above.
That stays open as `unindicated-recloser-unlists-blown-fuse`, with an expected failure: the order of the breaker's sag and that recloser's trip would need two clocks, and a sag has no time.
