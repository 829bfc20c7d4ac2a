# A later trip cleared a segment in the zone of a possible trip

Found by a tester (a model) on real processes. A fuse blew unseen, the feeder tripped later, and a crew opened a manual switch in the lateral. The close of a tie onto the faulted part was then advised as safe.

**Cause.** Only the switches that are closed now connected a segment to a possible trip.

**Fix.** A segment of the logged zone stays unproved behind a marked open, until its own repair report or the fuse's mark.

**Cost.** None measured.

**Test.** `TestLaterTripKeepsTheZoneOfAPossibleTrip` in `internal/supervisor/execute`.
