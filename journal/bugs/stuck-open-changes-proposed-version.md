# The retry of a stuck open gives the proposed plan a new version

Found by a tester (a model) on real processes. The backup is in `advisory` mode, and the switch beyond a fault is stuck. Automation opens the next switch, and proposes to close the tie.
That plan's version changes about every 2 s, and all 7 approvals after a review of 5 or 6 s were refused. A do-not-operate tag on the stuck switch ended it.

**Cause.** During each retry, the planner counts the stuck switch as open. `AmendPlans` adds a close of the next switch to the proposal, and drops it when the open fails.

**Fix.** A plan that needs an approval counts a stuck switch as closed until it has opened.

**Test.** `TestRetryOfAStuckOpenKeepsTheProposedVersion`.
