# A feeder's load increase was credited to one segment

Found by the fuzzer, and traced by a fixer (a model). All load on a feeder with large capacitors rose to 1.61. The leader logged 5.72 for one segment and nothing for the next, and the first then stayed dead.

**Cause.** Two scales explain the current behind a capacitor. The search for a common factor refined only its best coarse sample, and the true minimum was narrower than one step.

**Fix.** It refines every local minimum, at 14 more load flows each. `TestFitFindsANarrowMinimum` in `internal/check/fuzz` shows it.

**Open.** With the ideal radio, the same case logs 1.39 for a picked-up segment whose load has not risen, and that segment stays dead. The case `load-increase-fitted-to-one-segment` is expected to fail.
