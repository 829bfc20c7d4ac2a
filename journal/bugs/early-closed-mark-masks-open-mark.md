# A supply by an early closed mark hid a fault behind an open mark

Found by a tester (a model), on real processes. A transfer by hand was marked before both of its moves. After a true
report of the near side, automation closed onto the fault.

**Cause.** Admission took a live far side for proof of the open. That side had no sensor, and was live only by the
closed mark.

**Fix.** If the near side has been a suspect, such a far side proves nothing, and the close waits for the attestation.

**Cost.** That wait.

**Still open,** by reading. With no fault there, the load of that far side counts only on the feeder of its closed mark.
And a silent controller there counts as a sensor.

**Test.** `TestSupplyByAClosedMarkHidesNoFaultBehindAnOpenMark` in `internal/supervisor/execute/request`.
