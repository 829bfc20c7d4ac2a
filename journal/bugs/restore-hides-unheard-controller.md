# After a restore, a tag was confirmed while an unheard controller held a grant

Suspected by a reviewer (a model), and reproduced on real processes. The controller was added after the backup, and was out of contact after the restore.

**Cause.** A tag on a manual switch [waited only 8 s](restore-orphans-controller-grant.md). Polls cannot replace that wait: a silent controller cannot be told from none.

**Fix.** A restore notes a possible controller on each switch that had no reporting one in the backup, and each later change of the model does so on each new switch.
While such a switch is manual, its tags are confirmed only after the mark `controller-disconnected`. The 8 s wait stays.

**Cost.** In a restored cluster, each manual switch needs that mark once, before its first tag is confirmed. So do those of restored tags. `TestTagAfterARestoreIsConfirmedOnlyOnceAnOrphanedGrantHasEnded` now sets the mark.

**Limits.** The controller keeps its grant until it is heard. A restore by an earlier release noted nothing.

**Test.** `TestTagAfterARestoreWaitsForAControllerThatIsNotHeard` in `deploy`.
