# Retests close one switch four times

- **Found by** `fenmark fuzz`, seeds 400055203 and 400170841 (`oscillation`). No promise is broken.
- **Cause.** The search for a hidden fault cuts off one segment after each failed test, at a switch with no line test. It ends with a row of suspects, each behind an open switch.
  From the other side, each then needs a [retest](retests.md) of its own, by the same tester.
- **Extent.** Both sequences end by themselves. Each retest restores a segment or fails on a fault, and interrupts the customers behind the tester for 1 to 2.2 s.
- **Fix.** One retest closes several switches dead, and a search gets [two interruptions](../two-interruptions-per-search.md).
- **Tests.** `TestRegressions/seed-400055203` and `seed-400170841`.
