# An indicator that the model gained before a trip was reported cleared the faulted segment

**Found by** a tester (a model), on real processes, in 3 of 3 runs. The release ec8eac45 has it too.

**How it showed.** A feeder lost its radios, and a fault behind a switch with no indicator locked its breaker out. The model gave that switch an indicator, and the radios returned.
The old loss with no flag then cleared the faulted segment, and a tie closed onto it.

**Cause.** The fix of [equipment-change-clears-fault](equipment-change-clears-fault.md) ended only the counts of segments that were logged as dead. Later reports of earlier events
were read by the new model. The same held when `latched_flags` or `fuse_saving` became false.

**Fix.** A change of the model logs, in `Switch.earlier_equipment`, when the switch last had no indicator, latched flags, fuse saving or protection. The count rule applies each of
those to the losses that may precede its time (`judge/equipment.go`), as it does [a bad mark](good-mark-lets-late-flag-clear-fault.md). Each property has its own time, so
successive changes need no merging, and nothing has to expire.

Refusing the change until the controller has reported was not built: one broken radio would block the change.

**Cost.** A fault so soon after the change that its time bounds cannot order the two is judged by the weaker model.

**Left open.** Lateral incidents and the origin of an outage still read the present model. So does the count rule for the protection of switches beyond the zone.

**Tests.** `TestAddedIndicatorClearsNoUnreportedFault`, `TestEndOfFuseSavingClearsNoUnreportedLateral`, `TestEndOfLatchedFlagsClearsNoUnreportedOutage`,
`TestAddedIndicatorLocatesALaterFault`. The end of a switch's protection has no test.
