# An open just after a sag kept a blown fuse off the outages

Found by a tester (a model), with no failure. A fuse blew behind a breaker with no indicator, and an operator opened a switch of that feeder 1.5 s later. The lateral was never listed.

**Cause.** Any change on the feeder before the examination counted as the explanation of the sag, and so did any on another feeder of the source.

**Fix.** Only a change that a fault may have caused does: a trip, a flag, a failed test, a loss with a sag, or a record that may lack one. After any other, the drop in current shows nothing, so every fuse before the first indicator is a candidate.

**Cost.** If that sag came from a feeder whose controllers are all silent, those laterals are `possible_trip` until a patrol.

**Test.** `TestOpenJustAfterASagHidesNoBlownFuse`.
