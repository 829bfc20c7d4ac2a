# An unmarked open cleared the fault behind a tripped recloser with no controller (partly open)

Found by `fuzz`, in seed 82008297 of `--ordinary --practices`. A crew opens a manual switch with no mark. A recloser with no controller then trips for a fault on the unsensed supply side of that switch,
and the breaker 135 ms later for a second fault. The lateral incident named that recloser, and ended at once.

**Cause.** The controllers beyond the open had cleared their own segment, since its loss had no sag. That verdict was extended across the unmarked switch.

**Fix.** A loss with no sag clears no other segment of an incident.

**Cost.** Those segments need their own repair report or a line test.

**Open.** That segment still counts as clear until the incident opens, 0.4 s later in the case. The open switches on both of its sides keep every command from it.

**Test.** `TestLossWithNoSagClearsNoUnsensedSuspect`. The regression case of this name is expected to fail.
