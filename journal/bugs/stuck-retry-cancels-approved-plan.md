# The retry of a stuck switch cancels a plan as soon as it is approved

Found by a tester (a model) on real processes.

Feeder b has two ties: `tie` to a, which is `advisory`, and `tie2` to c, which is automatic. tie2 is stuck.

1. A fault begins in b1. The close of tie2 fails, and a plan to close `tie` is proposed.
2. After 5 s, approve it. The command exits 0: "Plan 3 restores 100 customers".
3. The plan is `cancelled` at once, with no steps. A new plan retries tie2 and fails, and the same close is proposed again.

All 4 approvals in each of 3 runs ended so, and the customers stayed out. A controller with a failed disk, or a stuck breaker of a repaired feeder, has the same effect.

**Cause.** A retry yielded only to a plan that was still proposed. The area was planned again between the approval and the release of its close, and the retry then replaced the approved steps.

**Fix.** A retry also yields to a plan that has yet to release an approved step.

**Cost.** None.

**Test.** `TestRetryOfAStuckTieKeepsTheApprovedPlan` in `internal/supervisor/execute`.
