# One feeder's return restored an advisory neighbour

Found by a tester (a model). A feeder tripped while it supplied part of an `advisory` neighbour. Its return energized that part again, with no approval.

**Cause.** The return checked the supply side of each close, and not what lay beyond it.

**Fix, cost, and why the checks missed it.** See `return-approves-close-behind-dead-tie`.

**Test.** `TestReturnApprovesNoPickupOfAnAdvisoryNeighbour` in `internal/supervisor/execute`.
