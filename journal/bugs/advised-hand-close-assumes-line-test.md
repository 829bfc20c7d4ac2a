# The check of a close by hand relied on a line test

Found by a tester (a model). With a silent recloser that had tripped, `outages` said that closing a manual tie passes the check. The close energized the fault.

**Cause.** `line_test` defaults to true, and the supervisor took the model's value for a switch that it had never heard. A switch with no controller is never heard, and a
move by hand tests nothing.

**Fix.** `HasLineTest` and `MayTestLine` are false for a switch with no controller. The check also refuses to reach the target of an unanswered line test, as the release
of a command does.

**Cost.** A segment that is not proved healthy waits for a patrol before a close by hand is advised.

**Test.** `TestAdvisedCloseByHandReliesOnNoLineTest` in `internal/supervisor/execute`.
