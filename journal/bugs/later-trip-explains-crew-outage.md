# After new cabinets, a later trip explained a crew's outage

- **Found by** `fenmark fuzz`, seed 320015361.
- **Symptom.** A crew opened a manual switch and marked it. The breaker tripped 6 s later, and the crew closed the switch dead. Once the cabinets were replaced, automation energized the crew's outage.
- **Causes.** One tie had no record of the loss, so it was a possible second supply, and the outage stayed unexplained even after the mark. It was never held.
  The new cabinets then dropped the events that dated it, and the estimate matched it with the breaker's trip.
- **Fixes.** An open mark of a switch that is inferred open holds the unexplained outage beside it. An unexplained outage also logs its time, in `held_ms`, and no trip or command that provably followed that time explains it.
- **Cost.** Such an outage needs a release. 1,500 seeds from 410000001 had no failure before or after. An outage that an earlier build logged has no time, and gains only the first fix.
- **Tests.** `TestRegressions/seed-320015361` and `later-trip-explains-marked-open`, which needs the second fix, and `TestOpenMarkHoldsUnexplainedOutage` in `internal/supervisor/execute`.
