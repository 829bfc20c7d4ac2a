# The history said that a supply which preceded a tag had defeated it

A tester (a model) saw it once, on real processes. It repeats if a switch is closed while its radio is down, and the tag is placed before the report.

**Cause.** The event depended only on the order of the log.

**Fix.** If the same entry dates the supply more than 2 s before every such tag, the event says that the segment has been live since before the tag. It remains a danger.

**Test.** `TestSupplyThatPrecededATagIsNotSaidToFollowIt`.

**Cost.** The fixes here change answers, and no switching. Their cost in time was not measured apart.
