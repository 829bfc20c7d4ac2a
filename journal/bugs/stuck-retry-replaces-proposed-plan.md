# The retry of a stuck close replaces the proposed plan

Found by a tester (a model) on real processes. In `advisory` mode, a breaker trips and is stuck. Its fault is reported repaired, with a return to normal.
The close fails, and a pickup through a tie is proposed. About 2 s later, that plan becomes a retry of the breaker and fails, and another is proposed.
All 26 approvals after a review of 5 s were refused, six of them with only the backup in `advisory` mode and no return. Withdrawing the return, or in that variant tagging the breaker, ended it.

**Cause.** `preferNormalCloses`, and the automatic pass of `chooseSteps`, run `planPickups` without the tie. That finds no other supply, so it retries the stuck switch.

**Fix.** Neither pass retries a close onto segments that a proposed plan serves.

**Cost.** A mechanism that frees itself is not tried while the proposal waits.

**Test.** `TestRetryOfAStuckSwitchKeepsTheProposedPlan`.
