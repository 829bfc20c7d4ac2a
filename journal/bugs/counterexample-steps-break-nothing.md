# The steps of a counterexample broke nothing on the plant

Found by `fenmark fuzz`. The auditor called a segment undecidable, but on the plant its steps did not break promise 1. There were two causes.

| case of `TestRegressions` | cause | fix |
| --- | --- | --- |
| `counterexample-steps-break-nothing` | The audit of the replay was too loose: any unreported move by hand beside a failed test excused an untested close onto its fault. The search for other histories ignored such moves. | Only a close by hand between the tester and the fault excuses that. One function now builds the tests of both histories. `TestMoveByHandExcusesATestedFaultOnlyIfTheTestPassedThroughIt` |
| `counterexample-with-earlier-report` | The other history has a repair report before the test. The replay moved a crew's report, but not an operator's. | It moves both. |
