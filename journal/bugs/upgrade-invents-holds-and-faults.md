# The upgrade from `238b796` invented holds and faults

Found by a tester (a model), in upgrades of `up` directories in mid-storm. That release logged no events, so each switch's record starts with only its position and the cause of its last move.

**Holds.** An operator had opened a dead switch after a trip. With the trip's events gone, that open seemed to have begun the outage. The rule that keeps an
outage's origin once its events are dropped needed a carried finding, which an upgraded segment lacks. It now also covers an outage that an earlier format logged.

**Faults.** A switch that opened under its grant, with no events left, makes both its sides suspects. But `238b796` also granted opens for sectionalizing.
An open that its log already holds now locates nothing. Both sides still need a line test, and a fault that it had located is carried as before.

**Not a bug.** After an upgrade from `6ad9d68`, a dead segment behind a switch that was marked open can gain a hold. A mark has no time, and this release holds the same segment at the mark.

**Cost.** A hold that the earlier release missed is no longer added by chance.

**Tests.** `TestUpgradeHoldsNothingBehindAnOpenThatFollowedTheTrip` and `TestSectionalizingOpenOfFormat1LocatesNoFault` in `internal/supervisor/execute`.
