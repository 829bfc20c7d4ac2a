# After a kill of the first `up`, its directory never started

Found by a tester (a model): the replicas had no stores, and waited for ever to recover from each other.

**Cause.** The cluster was initialized in place, and any directory that was not empty passed for a complete one.

**Fix.** `up` initializes it under a temporary name, and renames it.

**Test.** `TestUpStartsAfterItsFirstStartWasKilled` in `deploy`.
