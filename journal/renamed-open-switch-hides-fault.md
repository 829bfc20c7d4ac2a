# Renaming an open manual switch hides the fault behind it (open)

Found by a tester (a model) on real processes.

**Steps.** A manual switch feeds a lateral with no sensor. Fault the lateral, open and mark the switch, and report its supply side repaired. Apply a model in which the switch has another id.

**Seen.** `apply` notes that the lateral counts as faulted until its repair. Then `outages`, `alarms` and `repairs` are empty, and the history says that it has supply again. An open mark of the new id lists the fault again.

**Likely cause.** `convertSwitches` gives a new manual switch its normal position. No obstacle covers a new closed switch between a dead segment and a live one.

**Open.** `TestRenamedOpenSwitchKeepsTheOutageOfItsLateral` in `internal/supervisor/execute` is expected to fail.
