# A crew was told to close a tie to a lateral whose fuse may have blown

Found by a tester (a model). The close joined healthy segments to the lateral's fault, and the mark said that it energized them.

**Cause.** Advice took every segment that is not logged as dead for a supply.

**Fix.** A supply behind a possible trip needs that switch's inspection first, and a mark of such a close warns.

**Test.** `TestNoCloseByHandTakesSupplyFromBehindAPossibleTrip`.
