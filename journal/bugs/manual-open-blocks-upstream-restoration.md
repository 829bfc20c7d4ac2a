# An open manual switch blocked the restoration of the segments upstream of it

Found by a tester (a model). A segment lay between two switches with no controller, and a crew had opened the far one. After a later trip, that segment
was `unproved`, so the breaker stayed open. Once an operator had closed it, the live segment was listed as dead and held.

**Cause.** Nothing measures the segment, so it inherited a possible loss from the crew's outage. That loss counted as a possible start of each later outage.

**Fix.** Such a loss is over once the marked positions have joined the segment to one that was measured live after it. It then neither explains a later outage nor
keeps the segment dead. The verdicts on faults still count it.

**Cost.** A second, unmarked open of the near switch holds nothing, as promise 8 allows.

**Test.** `TestManualOpenLeavesUpstreamRestorable` in `internal/supervisor/execute`.
