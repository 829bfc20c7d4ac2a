# `admin model diff` crashed a majority of the replicas

Found by a tester (a model). An earlier change had removed the switch of a failed line test.

**Cause.** The test was logged with switch -1, which the next conversion used as an index.

**Fix.** Every reader of a test accepts -1, so existing logs open.

**Cost.** None.

**Test.** `TestFailedTestOfARemovedSwitchEndsWithItsRepair` in `supervisor/execute`.
