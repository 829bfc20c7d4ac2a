# A new grant made a relayed controller silent

**Found by** a tester (a model), on real processes. A controller with a failed uplink stayed in contact through its neighbours until a tag or a mode changed its grant.

**Cause.** Each poll then carried the grant, and a message with a grant took no detour.

**Fix.** It takes at most one.

**Cost.** A repeated grant uses air time twice.

**Test.** `TestGrantTakesADetourAroundAFailedUplink`.
