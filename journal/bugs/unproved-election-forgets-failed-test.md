# An unproved election and a new cabinet forgot a failed line test

Suspected by a tester (a model) from the code, and reproduced with an old store in the leader's test fixture. It was not reproduced with three replicas, whose recovery waited in each attempt.

**How it showed.** A line test fails, its entry is lost before any other controller witnesses it, and its cabinet is replaced. A switch with no line test was then allowed to close onto the fault.

**Cause.** A replaced cabinet counted as a possibly failed test only after a certain loss of entries. A silent controller already did after a possible one.

**Fix.** Both count until the log is proved complete.

**Cost.** If an open switch's new cabinet is first heard just after an unproved election, the dead segments beside it need a line test or a repair report, even if nothing was lost.

**Test.** `TestUnprovedElectionForgetsNoFailedTestOfAReplacedCabinet` in `internal/supervisor/execute`.
