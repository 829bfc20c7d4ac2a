# An inferred supply ended a hold

- **Found by** `fenmark fuzz`, with switching procedures.
- **Symptom.** During a radio outage, a crew opened a switch within a held section and closed the breaker. Automation then backfed the part that had stayed dead.
- **Cause.** Before that switch reported, the segments behind it were logged as live by inference, which ended their hold.
- **Fix.** Such a segment's hold is only suspended. It ends once one of its own switches shows the supply, and returns if the segment proves dead first.
- **Cost.** A segment whose controllers are all silent from a person's supply until a later trip is held again, until one of them reports.
- **Test.** `TestInferredSupplyEndsNoHold` in `internal/supervisor/execute/holds_test.go`, and the regression case of the same name.
