# A return to normal repeated a close that had no supply

- **Found by** `fenmark fuzz`.
- **Symptom.** An operator opened and closed a breaker every 1.25 s for a minute, after a return had opened its tie. The load between stayed dead for 62 s.
- **Cause.** The controller refused each close for lack of supply, and the plan repeated it. The pending close kept restoration from closing the tie.
- **Fix.** That refusal fails the step of a return that has interrupted load (`release/release.go`). Restoration then supplies the load.
- **Safety.** The change only ends a plan, after the controller has reported the switch open. Every later close passes the usual admission.
- **Cost.** The return is withdrawn, as after any failed transfer, and must be requested again.
- **Test.** `TestRegressions/breaker-cycles-during-return` in `internal/check/fuzz`.
