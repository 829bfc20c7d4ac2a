# A return to normal approved a close that drew from a tie

Found by `fuzz`, seed 600067889 (`forbidden_move`). The auditor was right.

**Cause.** A repair report requested a return on an advisory feeder. A return approves a plan whose pickups normally closed switches will supply, and a waiting step of another plan made that seem so. But one close had a live tie on its other side, and ran first.

**Fix.** A return approves no plan with a close that a closed or closing tie supplies.

**Test.** `TestRegressions/return-approves-close-from-tie`.
