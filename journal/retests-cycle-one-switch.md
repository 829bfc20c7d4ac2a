# Retests close one switch four times

- **Found by** `fenmark fuzz`, seeds 320018814 and 400055203 (`oscillation`). No promise is broken.
- **Cause.** A line test fails, and several switches with no line test are opened among its suspects: by grants and cuts in the first seed, and by the search for two hidden faults in the second.
  Each then needs a [retest](retests.md) of its own, by the same switch upstream.
- **Extent.** Both sequences end by themselves. Each retest restores a segment or locates a fault, and interrupts the customers behind the tester for 1 to 2 s.
- **Open.** No fix was tried. One retest would have to close several switches dead, which changes its fixed sequence and `spec/dead.pml`.
- **Tests.** `TestRegressions/seed-320018814` and `seed-400055203`, expected to fail.
