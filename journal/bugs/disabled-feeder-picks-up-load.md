# A disabled or advisory feeder picked up load automatically

Found by a tester (a model). A feeder carried a neighbour's segment and was then disabled. A tie from that segment closed by itself after the next
fault.

**Cause.** The mode of a move was that of the feeders that normally supply the switch's two sides.

**Fix.** The release and the planner also take the modes of all feeders on the present path to the source (`ListSupplyModes`). Transfers, relief and
retests pass the same check.

**Cost.** Load behind such a feeder waits for an approval, or stays dead.

**Tests.** `TestModeBindsTheFeederThatWouldSupplyTheLoad` in `internal/supervisor/execute`.
