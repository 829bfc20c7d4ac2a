# After a restore with new cabinets, automation closed a switch that a person had opened

A tester (a model) gave the lead, with a script on real processes: 8 of its 18 feeders.

**Cause.** The switch was open in the backup, was closed by a lost command, and was opened again by an operator or a crew. The new cabinet had no event of either move, so the backup seemed to be current.

**Fix.** The controller still knows the epoch of its last command. If that precedes the restore, and follows every epoch in the switch's record, the switch is held with the dead segments beside it.
So is one whose new cabinet names a person's open, where the log has another cause. The first attempt covered only a cabinet that names no cause, and changed nothing in the tester's script, whose cabinets keep it.

**Cost.** A lost or logged command that moved nothing, such as a reclose block, holds an open switch with a new cabinet too. If the controller has lost its disk as well, and the cabinet names no open by hand, nothing shows the moves.

**Test.** `TestLostCloseBeforeAnUnrecordedOpenHoldsTheSwitch` in `internal/supervisor/execute/observe`.
