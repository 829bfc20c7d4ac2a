# The auditor expected held load of a loop to be restored

Found by `fenmark fuzz`. Both supplies of a loop trip, and a crew opens a switch between them 21 ms later. The supervisor held both sides, and the audit counted one as late.

**Cause.** The auditor was wrong. It took the direction of supply from the order of the two trips in the trace, which no sensor resolves. In the other order, the crew's open de-energized the other side.
A hold applies whenever an open and a trip cannot be ordered.

**Fix.** The auditor allows a hold on both sides if the switch lay between the supplies, and both trips are within the sensors' uncertainty of the open. It requires no new hold.

**Tests.** Two cases of `TestHoldsExcuseOnlyTheirSegments` in `internal/check/audit`, and the regression case `open-by-hand-with-trips-in-loop`.
