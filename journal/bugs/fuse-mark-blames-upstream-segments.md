# Marking a blown fuse open on a dead feeder placed the fault upstream

Found by a tester (a model). After `possible_trip`, an operator de-energized the feeder for the inspection, and marked the fuse open. The healthy main line
became `faulted`, and the lateral with the fault did not.

**Cause.** The zone came from the positions at the mark. With no supply on either side, the fuse's `from` side was taken for the one behind it.

**Fix.** The zone is logged with the possible trip, from the direction of the fault current and the positions at that time. A model change converts it.

**Cost.** Two more fields in the record of a switch.

**Test.** `TestPossibleTripKeepsItsZoneOnADeadFeeder` in `internal/supervisor/execute`.
