# `tags place` called a live segment dead

Found by a tester, which is a model, on real processes. A tag placed while a tie was closing printed "confirmed" and "Segment a3 is dead" after the close had energized a3.

**Cause.** The command printed the effects of a dry run made before the write. The confirmation waits for exactly the close that outdates them.

**Fix.** A write's effects are computed in the turn that logs it, and kept in its receipt, so no command sends a dry run first. No write or dry run calls a segment dead. `tags place` prints the state of the confirmed tag. Every kind of write now has effects.

**Cost.** `tags place` waits one more radio round trip. A receipt grows by a few sentences.

**Tests.** `TestTagPlacedDuringACloseIsNotCalledDead`, `TestEveryWritePrintsItsEffect`.
