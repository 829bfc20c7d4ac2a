# K23: a suspect stays dead although the auditor finds a line test for it

Found by `fenmark fuzz`. The cases are in `TestRegressions` of `internal/check/fuzz`.

## The only test would break a rating (`remaining-suspect-behind-denied-line-test`, `seed-7300907`)

**Cause.** Only the breaker of a healthy backup could test the suspect. Its retest interrupts that whole feeder, whose cold load would then be 21,138 kVA against a rating of 12,658 kVA in the first case.
The leader rightly refused. The auditor checked the ratings only for the direct close, which promise 1 forbids.

**Fix.** The auditor counts a retest only if it keeps the limits with the cold load of the interrupted segments. It takes the interruption as two close times and one command lifetime.
Otherwise the segment is undecidable, and the plant confirms the counterexample to the direct close. `TestSuspectIsUndecidableIfItsRetestWouldBreakARating` tests both outcomes.

## The model denies the only test (`seed-81041323`; open)

A silent controller leaves a segment unproved. One tie could test it and reports a line test, but the model says that it has none.

The leader trusts a line test against a fault that may have been shown only if both agree. One of them is wrong, and no reading tells which. If it is the switch, the close energizes
that fault. In the simulator the switch is always right, so the auditor sees a safe close. The rule was kept. Correcting the model, or a patrol's repair report, restores the segment.
