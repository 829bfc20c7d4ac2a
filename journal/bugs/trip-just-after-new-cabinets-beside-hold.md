# Clock drift raises a verdict 32 s after new cabinets

Found by `fuzz`, with seed 300057824. A breaker trips 0.4 s after the cabinets of a held segment are replaced. That segment becomes unproved, and 32 s later suspect with no new report.

**Cause.** Neither loss is in the new cabinets' records, so only the clocks showed that the two were apart. That proof rested on the anchors of the newest statuses, and drift ended it. Such anchors were logged only beside a silent switch or a failed test.

**Fix.** `ScheduleAnchorChecks` also checks a dead segment if the record of one of its switches starts in the present outage.

**Test.** The regression case of this name.

**Cost.** One more estimate of such a segment's section for each status of its switches.
