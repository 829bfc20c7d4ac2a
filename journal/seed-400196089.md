# Automation energized a crew's outage just after new cabinets

- **Found by** `fenmark fuzz`, seed 400196089 (`forbidden_move`).
- **Symptom.** A crew opened a breaker 0.26 s after its substation's cabinets were replaced, while the other substation's radio was delayed by 7 s. The outage was logged as unexplained, yet a plan energized one of its segments 1.4 s later.
- **Open.** No fix was tried.
- **Test.** `TestRegressions/seed-400196089`, expected to fail.
