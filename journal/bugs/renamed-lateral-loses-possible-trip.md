# Renaming a fuse together with its lateral erases a possible trip

Found by a tester (a model) on real processes.

**Steps.** Two fuses leave one segment, and neither lateral has a sensor.

1. A fault blows one fuse. Both laterals are listed as `possible_trip`.
2. After 30 s, one model change renames that fuse and the only bus behind it.

**Seen.** The change is committed with no note, and the dead, faulted lateral counts as live. A rename of the fuse alone is refused.

**Cause.** Only dead suspects were protected from removal, and a segment behind a possible trip is logged as live.

**Fix.** A change is refused if it removes a segment in the zone of a possible trip.

**Test.** `TestRenameOfAPossibleTripAndItsLateralIsRefused` in `internal/supervisor/execute`.
