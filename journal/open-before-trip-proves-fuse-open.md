# An unmarked open just before a trip made an intact fuse count as open

Found by `fuzz`, with seed 300073897. A crew opened a manual switch 88 ms before its feeder's breaker tripped. Nothing sensed the segment between that switch and a fuse, and admission counted the fuse as open.

**Cause.** The breaker's fault current made the loss behind the fuse count as a trip, which ruled out the manual switch as its cause.

**Fix.** The manual switch stays a possible cause if the loss had no sag, and a protective switch on its supply side sensed that current and is open.

**Cost.** A fuse that blew together with that switch's trip may need an inspection.

**Test.** The regression case of this name in `internal/check/fuzz`.

**Open.** Under seed 44, the same case still counts the fuse as open. Its copy `open-before-trip-still-proves-fuse-open` plays that seed, and is expected to fail.
