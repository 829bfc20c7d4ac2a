# An overflow of events erased a fault that the grants had isolated

Found by a tester (a model). A line test met it when the uplinks returned.

**Cause.** A switch retains 32 events, and the passage was gone.

**Fix.** An open under a grant, in an outage whose start is lost, places the fault in a zone.

**Cost.** If both sides of that switch are dead and enclosed, both need a report.

**Test.** `TestOverflowKeepsAFaultThatGrantsIsolated` in `supervisor/execute`.
