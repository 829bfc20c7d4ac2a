# Renaming a fuse together with its lateral erases a possible trip

Found by a tester (a model) on real processes.

**Steps.** Two fuses leave one segment, and neither lateral has a sensor.

1. A fault blows one fuse. Both laterals are listed as `possible_trip`.
2. After 30 s, one model change renames that fuse and the only bus behind it.

**Seen.** The change is committed with no note, and the dead, faulted lateral counts as live. A rename of the fuse alone is refused.

**Likely cause.** The lateral has no successor, so `mayRejoinSides` in `internal/supervisor/migrate/obstacles.go` is false. `checkDeadSegment` does not see it either, since a segment of a `TripZone` is not logged as dead.

**Open.** `TestRenameOfAPossibleTripAndItsLateralIsRefused` in `internal/supervisor/execute` is expected to fail.
