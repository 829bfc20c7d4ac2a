# A switch with no line test closed onto the suspect of an unanswered test

Found by a tester (a model). The healthy feeder tripped.

**Cause.** An unanswered test restricted only switches with a line test.

**Fix.** It has suspects, as a failed one has.

**Cost.** They wait for the silent controller, or for a report.

**Test.** `TestSuspectOfAnUnansweredTestNeedsALineTest` in `supervisor/execute`.
