# Retests close one switch four times

- **Found by** `fenmark fuzz`, seeds 400055203 and 400170841 (`oscillation`). No promise is broken.
- **Cause.** The search for a hidden fault cuts off one segment after each failed test, at a switch with no line test. It ends with a row of suspects, each behind an open switch.
  From the other side, each then needs a [retest](retests.md) of its own, by the same tester.
- **Extent.** Both sequences end by themselves. Each retest restores a segment or fails on a fault, and interrupts the customers behind the tester for 1 to 2.2 s.
- **Open.** No fix was tried. One retest would have to close several switches dead, which changes its fixed sequence and `spec/dead.pml`.
  The fix for [early cuts](early-cut-divides-retest.md) does not cover these cases.
- **Tests.** `TestRegressions/seed-400055203` and `seed-400170841`, expected to fail.
