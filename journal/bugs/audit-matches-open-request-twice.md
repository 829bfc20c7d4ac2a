# The auditor required a hold that a person's close had ended

- **Found by** `fenmark fuzz`, seed 400066735 (`forbidden_move`).
- **Symptom.** An operator asked to open a breaker, and a trip completed that plan. A crew closed the breaker, and it tripped again. With no majority, the request was answered only after all that. Automation later closed the breaker.
- **Cause.** The auditor took the last open before the answer as certainly the operator's. A write takes effect at any time from its sending to its answer, and promise 8 ends a hold when a person closes the switch. The supervisor was right.
- **Fix.** If the switch opened after the request was sent and was then closed by hand, the hold of a later trip is allowed, and not required. Every other case is judged as before.
- **Test.** `TestRegressions/audit-matches-open-request-twice` in `internal/check/fuzz`.
