# A segment behind a possible trip stays listed as held after its feeder returns (open)

Found by `TestRandomCrewSequences`. One of two fuses in series blows, and no sensor lies between them. An operator opens the breaker, and a crew closes it. The segment between the fuses is live, but stays listed as `held`.

**Cause.** A supply is not assumed to return through a fuse that may have tripped. Either fuse gives the same observations, so the segment must stay listed, but its cause should be `possible_trip`, as before the open.

**Not fixed.** Logging it as live could end its carried finding. No fix has been tried.

**Test.** `TestCrewSequencesWithKnownBugs` in `internal/supervisor/execute`, expected to fail.
