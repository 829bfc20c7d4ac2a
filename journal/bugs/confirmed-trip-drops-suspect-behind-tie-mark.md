# A confirmed trip drops a suspect behind an early tie mark

Found by a tester (a model), with random marks. A suspect of a possible trip was cut off by hand, and its tie was marked closed early.
A silent controller then returned and confirmed the trip. The suspect became clear, and the backup's breaker closed onto its fault.

**Cause.** The confirmation removed the logged zone and left the verdict to the events. These no longer led to the segment once its open mark had been compacted.
If they did, no finding was logged, and the next supply of its neighbour cleared it.

**Fix.** A confirmed trip leaves each unsensed, unrepaired suspect at least `unproved`. A new suspect that only a closed mark joins to a source gets a finding.

**Cost.** Such a segment needs a line test or a repair report even if the late events place the fault elsewhere.

**Tests.** `TestConfirmedTripKeepsASuspectBehindATieMark` and `TestFaultLocatedAfterATieMarkOutlastsItsNeighboursSupply` in `internal/supervisor/execute`.
