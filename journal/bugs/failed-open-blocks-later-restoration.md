# A trip completed an operator's failed open

- **Found by** a tester (a model), on real processes at `6ad9d68`.
- **Symptom.** A trip 30 s after the failure made the plan `applied`, and held the breaker.
- **Cause.** Any open within 5 minutes completed the plan.
- **Fix.** A trip or a grant that provably followed the failure does not. One that may have preceded it still does, as promise 4 requires.
- **Cost.** None.
- **Test.** `TestTripCompletesNoFailedOpen` in `internal/supervisor/execute/holds_test.go`.
