# Only the latest failed plan of a switch could become applied

- **Found by** `fenmark fuzz` (seed 300033887).
- **Symptom.** An operator twice asked to open a tripped breaker while the field was unreachable. When the trip was reported, only the second plan became applied, against promise 4.
- **Cause.** The leader watched one failed plan for each switch.
- **Fix.** It watches each one for its five minutes (`release/finish.go`). The test for each plan is unchanged, so a move by a later command still completes none.
- **Safety.** Completing a plan sends no command, and can only add a hold.
- **Test.** `TestRegressions/repeated-open-leaves-plan-failed` in `internal/check/fuzz`.
