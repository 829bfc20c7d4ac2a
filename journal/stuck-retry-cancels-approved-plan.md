# The retry of a stuck switch cancels a plan as soon as it is approved

Found by a tester (a model) on real processes.

Feeder b has two ties: `tie` to a, which is `advisory`, and `tie2` to c, which is automatic. tie2 is stuck.

1. A fault begins in b1. The close of tie2 fails, and a plan to close `tie` is proposed.
2. After 5 s, approve it. The command exits 0: "Plan 3 restores 100 customers".
3. The plan is `cancelled` at once, with no steps. A new plan retries tie2 and fails, and the same close is proposed again.

All 4 approvals in each of 3 runs ended so, and the customers stayed out. A controller with a failed disk, or a stuck breaker of a repaired feeder, has the same effect.

**Control.** With a do-not-operate tag on tie2, the approval closes the tie.

**Likely cause.** `displacesProposal` (execute/restore/stuck.go) protects only plans in `PLAN_STATE_PROPOSED`. The approval makes the plan running, and the area is planned again before its close is released.
The automatic pass then retries the stuck switch, whose pause has long ended, and that replaces the approved steps.

**Open.** `TestRetryOfAStuckTieKeepsTheApprovedPlan` in `internal/supervisor/execute`.
