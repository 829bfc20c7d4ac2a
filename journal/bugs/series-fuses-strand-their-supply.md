# Two possible trips in series stranded the segment before them

Found by a tester (a model) on real processes. With no line test, the segment before two `possible_trip` fuses in series stayed dead as `no_path` after a feeder trip, although a tie could supply it.

**Cause.** The outer fuse counted against the segment between the two, which lies on its supply side.

**Fix.** A possible trip no longer counts against the side opposite to its zone. Its fault lies in that zone, and any other fuse that may have cleared the current has a possible trip of its own.

**Cost.** None is known.

**Test.** `TestSegmentBeforeTwoPossibleTripsInSeriesHasAPath` in `internal/supervisor/execute`.
