# A restart of the replicas held a segment that a trip had de-energized

Found by a tester (a model). A faulted segment behind a manual switch was held "since a person opened its switch" after every replica restarted, and stayed dead after its repair.

**Cause.** An outage is matched to an ended one upstream only if it has an earliest time. That test read the age of a status, which a restarted leader lacks. The loss then seemed to begin at the manual switch.
Compaction was suspected first, but the events were all there.

**Fix.** An anchor in the log counts as an earliest time too.

**Cost.** None is known.

**Test.** `TestNewLeaderWithNoStatusHoldsNoTrippedSegment` in `internal/supervisor/execute/observe`.
