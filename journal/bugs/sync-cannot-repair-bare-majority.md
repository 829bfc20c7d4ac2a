# With a replica down, `admin sync` could not supersede a failed change

Found by a tester (a model) on real processes. One running replica had the logged manifest, and the other a change that had failed. No credential could be changed.

**Cause.** A manifest was in force only if it included those of a majority.

**Fix.** A replica whose manifest lacks a logged change counts toward that majority, since it can hold no later change. A restarted replica applies the same rule before it accepts tokens.

**Cost.** None.

**Test.** `TestFailedChangeInABareMajorityBlocksNothing` in `internal/cluster`.
