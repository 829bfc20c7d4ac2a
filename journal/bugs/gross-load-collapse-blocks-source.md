# A feeder that depends on its generation stopped restoration on its siblings

Found by a tester (a model). One feeder's gross load had no solution, and the breaker of another on the same ideal source stayed open.

**Cause.** The planner solved the whole source whenever one feeder diverged. So did admission if the source had a rating, and the normal state always.

**Fix.** On a source with no impedance, the sweep replaces such a feeder by twice its load, which is what a line draws at the point of collapse, and solves the others.

**Cost.** That bound can use up the source's rating. The feeder itself still cannot be restored, since no check counts on generation.

**Tests.** `TestFeederWithNoSolutionDoesNotBlockItsSiblings` in `internal/supervisor/execute`.
