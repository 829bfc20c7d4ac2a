# The faulted first segment behind a silent breaker was not listed

Found by a tester (a model). A silent breaker tripped, and the only other sensor lay behind a fuse. The faulted segment between them was missing from the outages.

**Cause.** The breaker counted as closed, and passed the source's supply on.

**Fix.** That segment's supply is [unknown](../three-valued-supply.md), and so it is listed.

**Test.** `TestDeadSegmentBehindASilentSwitchIsListed/trip`.
