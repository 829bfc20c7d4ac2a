# A repaired segment behind a silent switch left the outages while dead

Found by a tester (a model). A silent switch opened under its grant. After the repair report and the return of supply to its near side, the segment behind it was dead and not listed.

**Cause.** The switch counted as closed, and was the segment's only sensor.

**Fix.** That segment's supply is [unknown](../three-valued-supply.md), and so it is listed.

**Test.** `TestDeadSegmentBehindASilentSwitchIsListed/grant`.
