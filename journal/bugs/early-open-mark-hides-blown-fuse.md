# Two marks of a fuse left its fault unlisted

A tester (a model) saw both on real processes.

**An open mark before the passage is examined.** The lateral was `held` or `no_path`, never `faulted`, so a later closed mark could end its outage.
Only a mark that found the fuse logged as `possible_trip` listed its zone. Now the examination lists the zone of each fuse whose open mark may have followed the current.
It omits the segments that were repaired since, and those whose sensors show another time for their loss.

**A closed mark of a replaced fuse.** It counted as "found intact", so a faulted part that the crew had disconnected was not listed.
Now it clears only the segments that are still joined to the fuse. The other unrepaired ones of its zone are `faulted`.

**Cost.** A healthy lateral that is opened soon after a neighbouring fuse has blown needs a repair report.

**Tests.** `TestFuseThatIsMarkedOpenBeforeItsPassageIsExaminedIsFaulted` and `TestClosedMarkOfAPossibleTripKeepsADisconnectedSuspect` in `internal/supervisor/execute`.
