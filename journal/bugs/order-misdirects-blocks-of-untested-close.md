# Under an order, a close with no line test blocked only the former supply

Found by a tester (a model), on real processes. The real supply reclosed twice onto the fault.

**Cause.** The exposure of a close, and of the open of a `start` switch, followed one recorded path.

**Fix.** It adds every path, and every pickup, that an order or an unproved open mark allows.

**Cost.** A silent recloser on such a path refuses the move.

**Test.** `TestUntestedCloseBlocksEachSupplyThatAnOrderAllows` in `internal/supervisor/execute/request`.
