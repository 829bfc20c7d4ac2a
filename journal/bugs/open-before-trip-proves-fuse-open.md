# An unmarked open just before a trip made an intact fuse count as open

Found by `fuzz`, with seed 300073897. A crew opened a manual switch 88 ms before its feeder's breaker tripped. Nothing sensed the segment between that switch and a fuse, and admission counted the fuse as open.

**Cause.** The breaker's fault current made the loss behind the fuse count as a trip, which ruled out the manual switch as its cause.

**Fix.** The manual switch stays a possible cause if the loss had no sag, and a switch on its supply side sensed that current and has tripped or lost voltage, or may yet report that.
The first fix required a reported trip of that switch. It missed a status sent between the sensing of the passage and of the trip, and a trip further upstream.

**Cost.** A fuse that blew together with that trip may need an inspection. Otherwise its inference can wait for one more status.

**Tests.** The regression cases of this name, `open-before-trip-still-proves-fuse-open` and `open-before-upstream-trip-proves-fuse-open` in `internal/check/fuzz`.
