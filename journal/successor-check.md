# Comparing a leader with its successor

**Problem.** What a leader keeps only in memory is lost at a failover. `fuzz` has a few failovers in a case, and sees such a loss only if it leads to a wrong move.

**Design.** With `--with successors`, `internal/check/successor` builds a second leader after a quarter of the steps that log an entry. It has an encoded snapshot of the draft and a copy of the statuses, sends nothing, and runs the work that is due at once.
A conclusion that it lowers fails the case, unless the leader changes that conclusion within 20 s.

| option | result |
| --- | --- |
| Require equal conclusions | In 450 seeds, 31 with no silent controller differed by a clear verdict that a new leader takes as pending until a fresh status. Others differed by proofs that the leader had only scheduled. Neither is a defect. |
| Compare the doubts in memory too | 22 of 450 seeds differed. The one that was traced had a repair report after its supply, and a later loss raises a new doubt. |
| Replace the real leader | Not built. It changes the case, and a kill already does that. |
| Fail only on a lowering that the leader does not follow | Chosen. It failed 2 of 900 seeds once silence was logged. One was a defect, and the other a repeated close that the check took for the first. |

It found [two defects](bugs/new-leader-forgets-silence.md). The planted defect `silence-forgotten` restores the first, and `TestForgottenSilenceIsCaughtBySuccessors` requires the check to catch it.
The check missed that defect in 1,000 seeds while it compared only what follows from silence. It now compares the silence itself, and the first seed catches it.

**Not covered.** The successor runs at one instant, so a loss that matters only at a later event passes. The check compares no answer to a query, and a successor may restrict more.
