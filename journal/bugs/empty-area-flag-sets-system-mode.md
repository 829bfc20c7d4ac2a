# An empty `--feeder` set the system's mode

Found by a tester, which is a model, on real processes. `mode disabled --feeder ""` disabled every feeder, and printed no scope.

**Cause.** An empty flag could not be told from an absent one.

**Fix.** An empty flag exits with status 2, and the write's effect names its area.

**Test.** `TestEveryWritePrintsItsEffect`.
