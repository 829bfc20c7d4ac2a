# Each new leader prolonged the block of a finished plan

The fuzzer found it, in seed 610000488 of `--ordinary --practices --with fuses,tags,reclosing` at `4c6a9934`.

**How it showed.** With two failovers, a recloser stayed blocked for 19 s after the close that had needed it.
In `soak --ordinary --feeders 30 --duration 4m --seed 614001`, three elections in 14 s kept a transfer's blocks for 17 s after the last, and the audit reported them as late.

**Cause.** The end of such a block is not logged, so `Blocker.Resume` assumed that the plan had just released the slowest close of the model.

**Fix.** The block lasts until the plan's unresolved commands have settled, by their logged times, and then for the longest trip. After an unproved election the full delay stays, since a close in a lost entry may rely on the block. It costs nothing.
A first fix covered only finished plans, and the soak's transfer was still running.
With the fix, one run each of that soak with the seeds 614001 and 614002 kept every promise. Before it, the first failed and the second passed.
Two more late blocks of that failed run ended with the release of a tag beyond a tie, which the audit had not ascribed them to. It now does.

**Tests.** `TestResumeEndsTheBlockOfAFinishedPlan` and `TestResumeKeepsTheBlockOnlyUntilItsCloseHasSettled`. Each fails without the fix.
