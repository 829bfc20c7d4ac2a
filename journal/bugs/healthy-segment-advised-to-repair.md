# A healthy segment was sent for repair

Found by a tester, which is a model, on real processes. A segment joined to a fault by a tagged switch had the cause `fault_zone`, and a next action that changed nothing.

**Cause.** The leader gave `fault_zone` to every segment that it could not divide from a fault, and that replaced the log's `inseparable`, which names the switch.

**Fix.** `fault_zone` is only for a segment that the indications cannot clear. The leader's `inseparable` and `no_path` no longer advise a check of the radio.

**Test.** `TestHealthySegmentBehindATaggedSwitchIsNotSentForRepair`.
