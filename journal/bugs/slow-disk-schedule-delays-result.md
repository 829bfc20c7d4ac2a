# A command's result came 5 s late after the disks had recovered

Found by `fenmark fuzz` (seed 300062967). Syncs had taken 3.4 s until 4 s before a close, whose plan then showed as applied too late.

**Cause.** The leader announces a round trip that includes its commit time. The controller still had the schedule from the slow period, and repeated nothing within that round trip.

**Fix.** The announced round trip includes at most 1.5 s for the commit.

**Cost.** With slower commits, controllers repeat some reports that have already arrived.

**Test.** The regression case of the same name in `internal/check/fuzz`.
