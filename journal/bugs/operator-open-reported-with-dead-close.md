# An operator's open held nothing if it was reported together with a later close

Found by `fenmark fuzz`, seed 200028634 at `31270f3`. An operator opened a switch while no report reached the replicas. A trip then de-energized its supply side, and a crew closed it by hand.
When the reports arrived, automation restored the segments that the operator had de-energized.

**Cause.** Only the switch's hold showed that an open was an operator's. The close in the same batch of events ended that hold before the outage was judged.

**Fix.** The log keeps the epoch of each switch's latest open by an operator. An event with that epoch is a person's open, until the switch is released. Without that end, the regression case `released-open-holds-again` strands a segment.

**Cost.** One field in a switch's record.

**Test.** `TestOperatorOpenIsHeldWhenReportedWithADeadClose`.
