# A segment behind a possible trip stays listed as held after its feeder returns

Found by `TestRandomCrewSequences`. One of two fuses in series blows, and no sensor lies between them. An operator opens the breaker, and a crew closes it. The segment between the fuses is live, but stays listed as `held`.

**Cause.** A supply is not assumed to return through a fuse that may have tripped. Either fuse gives the same observations, so the segment must stay listed, but its cause should be `possible_trip`, as before the open.

**Fix.** The supply returns through such a fuse, as it already did after a single outage, so the segment is listed as `possible_trip`. The fuse's record keeps its zone, and an open mark lists the fault.
If the feeder is dead again, the zone needs a line test from any other side.

**Test.** `TestSupplyReturnsThroughAPossibleTrip` in `internal/supervisor/execute`.
