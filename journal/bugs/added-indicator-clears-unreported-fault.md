# An indicator that the model gained before a trip was reported cleared the faulted segment

**Found by** a tester (a model), on real processes, in 3 of 3 runs. The release ec8eac45 has it too.

**How it showed.** A feeder lost its radios, and a fault behind a switch with no indicator locked its breaker out. The model gave that switch an indicator, and the radios returned.
The old loss with no flag then cleared the faulted segment, and a tie closed onto it.

**Cause.** The fix of [equipment-change-clears-fault](equipment-change-clears-fault.md) ended only the counts of segments that were logged as dead. Later reports of earlier events
were read by the new model. The same held when `latched_flags` or `fuse_saving` became false.

**Fix.** A change of the model logs, in `Switch.earlier_equipment`, when the switch last had no indicator, latched flags, fuse saving or protection. The count rule applies each of
those to the losses that may precede its time (`judge/equipment.go`), as it does [a bad mark](good-mark-lets-late-flag-clear-fault.md). Each property has its own time, so
successive changes need no merging, and nothing has to expire.

The examination of lateral incidents had the same mistake: after a late report it named a healthy lateral as faulted, and left out the blown fuse behind the added indicator.
It now asks whether the indicator was usable at the moment of the current (`Timeline.HadUsableIndicator`). So do the origin of an outage and the test for a fuse that may have blown.

Refusing the change until the controller has reported was not built: one broken radio would block the change.

**Cost.** A fault so soon after the change that its time bounds cannot order the two is judged by the weaker model.

**Left open.** Outside the count rule, `latched_flags`, `fuse_saving` and protection are still those of the present model, and so is the indicator for a mark on a lateral and for a sag
at a breaker with no indicator. The count rule takes the protection of switches beyond the zone from the present model.

**Tests.** `TestAddedIndicatorClearsNoUnreportedFault`, `TestEndOfFuseSavingClearsNoUnreportedLateral`, `TestEndOfLatchedFlagsClearsNoUnreportedOutage`,
`TestAddedIndicatorLocatesALaterFault`, `TestAddedIndicatorExcludesOnlyTheFusesOfLaterPassages`. The end of a switch's protection, the origin and the possibly blown fuse have no test.
