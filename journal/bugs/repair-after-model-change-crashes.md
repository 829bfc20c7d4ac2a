# A repair report crashed a majority of the replicas

Found by a tester (a model). A model change had removed the switch of a failed line test.

**Cause.** `removeVoidTests` used switch -1 as an index. So did `buildConditions`, for an unanswered test.

**Fix.** Both accept -1.

**Cost.** None.

**Test.** `TestFailedTestOfARemovedSwitchEndsWithItsRepair` in `supervisor/execute`. `fuzz` removes ties.
