# Restoration closed a tie beside a pending return, which then ended unfinished

Found by a tester (a model). The return was requested while closing was stopped and the feeder was dead.

**Cause.** The fix of `pending-return-undoes-later-switching` caused it: a return no longer covers a tie that closes later, and the planner did not
avoid one.

**Fix.** Where a return covers a switch of a dead area, the planner uses no tie unless that restores more. If it does, the return must be requested
again.

**Cost.** A second planning of such an area.

**Tests.** `TestRestorationCompletesAPendingReturn` in `internal/supervisor/execute`.
