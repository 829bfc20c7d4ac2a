# A replica that holds a lost write completes no majority (open)

Found by `fenmark fuzz` (seed 300068161). One old disk loses an unacknowledged write, and its other holder returns. That replica keeps its log for the administrator, and all closing stops.
The leader then fails, and the other two elect nobody until it returns. The auditor counts them as a majority.

**Not fixed.** The wait is deliberate, and [documented](../docs/replication.md#what-is-not-covered): following the others would erase the only copy of an operator's write.
The replica could first set its log aside, as it does a corrupt one. That was not tried.

**Test.** The regression case of the same name in `internal/check/fuzz`, which is expected to fail.
