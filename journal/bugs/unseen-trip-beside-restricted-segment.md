# An unseen trip left a faulted segment clear, beyond a restricted one

**Found by** `new-cabinet-clears-unsensed-segment` under seed 4, after the fix for a voltage collapse had delayed the clearing of a zone. It failed 5 of 60 seeds then, and none before.

A source was lost, and the cabinets' batteries ran out. The segment beside the breaker stayed unproved, and the next one was cleared. The source returned, a fault in the cleared segment tripped the breaker, and its new cabinet reported only the open position.

**Cause.** `NoteUnseenTrip` spread the possible supply only from a side with no restriction. So the segments beyond a restricted side kept their proofs.

**Fix.** It spreads from every dead side. The walk still ends at each switch that has reported since.

**Cost.** A segment behind silent switches may need a line test after such a trip. Of 300 seeds from 66100001 with `--ordinary --with batteries`, the same two fail before and after.

**Test.** That case, which now passes all 60 seeds.
