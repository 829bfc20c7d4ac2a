# A late open mark leaves a failed test too wide

Found by `fuzz`, with seed 400016889. A crew opened a manual tie 0.1 s before a line test failed beside it, and marked it 3.6 s after that.
The estimate holds that the test reached both sides, so it tests the near side again, which repeats the failed test.
Both sides remain suspects, so no switch without a line test may energize either.

**Cause.** A mark carries the failed sets as they were under the old position. It has no time of the move.

**Attempt.** With no failed set carried at a mark, the switch's position in the test is unknown, and the second test is refused.
That also ends restoration after a crew has divided a failed set at a manual switch: the near side stays dead until its repair report.
`TestClosedMarkKeepsAFailedTest` and `TestEarlyMarkKeepsAFaultWhileItsOnlySensorIsSilent` then fail.

**Counterexample.** Segments A and B are dead, a test of both fails at 17.1 s, and the switch between them is marked open at 20.7 s.
If it opened at 17.0 s and A holds the fault, a test of A is a repeat. If it opened at 20.4 s and B holds the fault, A must be restored.
The two logs are identical, so a fix needs the time of the move in the mark.

**Fix.** The safe history wins. An open mark removes the far side from the segments that the test certainly reached, so the near side gets no
second test, and waits for its repair report. A switching order that was opened after the test declares that the open had yet to happen, so it
keeps the set whole. The two tests above now divide their sets under an order, and `TestLateOpenMarkRepeatsNoFailedTest` has the other history.
