# A new cabinet widened a failed line test

- **Found by** `fenmark fuzz`, seed 400193294 (`wrong_estimate`).
- **Symptom.** A segment that had failed a line test alone needed a repair report. After the tester's cabinet was replaced 32 s later, it needed only a line test, and was no longer shown as faulted.
- **Cause.** A crew had closed the switch to a faulted neighbour, and a grant reopened it 0.16 s before the test. Only the old cabinet's clock ordered the two. Without it the test may have reached the neighbour, whose fault would explain it.
- **Fix.** When the record of a switch beside a failed set is replaced, a segment that only this adds to the set is logged in `FailedTest.passed`, as unable to have failed it. That needs each hand-closed boundary switch to have reported beyond the test (`IsExtentFinal`). The neighbour keeps its own verdict.
- **Not covered.** The set still widens through a switch that has no controller or has not reported beyond the test, and if the replaced clock belongs to a switch that does not border the set.
- **Cost.** One more estimate for each replaced record, and one for each failed set beside it.
- **Test.** `TestRegressions/new-cabinet-widens-failed-test`.
