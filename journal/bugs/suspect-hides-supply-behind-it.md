# A live segment behind a suspect with no sensor stayed listed as dead

Found by `TestRandomCrewSequences`. A crew closed and marked a manual tie onto a suspect with no sensor. A repaired segment behind the suspect stayed listed as dead.

**Cause.** Such a suspect stays listed until its repair report, and the supply stopped there.

**Fix.** The supply of a marked close that cannot trip passes the suspect. It reaches only segments with no sensor that are clear and in no failed test, so it ends no verdict.

**Test.** `TestCrewRegressions` in `internal/supervisor/execute`.
