# Each new leader prolonged the block of a finished plan

The fuzzer found it, in seed 610000488 of `--ordinary --practices --with fuses,tags,reclosing` at `4c6a9934`.

**How it showed.** With two failovers, a recloser stayed blocked for 19 s after the close that had needed it.

**Cause.** The end of such a block is not logged, so `Blocker.Resume` assumed that the plan had just released the slowest close of the model.

**Fix.** If the plan has finished and has no unresolved command, its block lasts only for the longest trip. After an unproved election the full delay stays, since a close in a lost entry may rely on the block. It costs nothing.

**Tests.** `TestResumeEndsTheBlockOfAFinishedPlan` fails without the fix. `TestResumeKeepsTheBlockOfACloseUnderWay` guards the other case.
