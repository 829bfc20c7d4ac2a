# A fuse that was pulled during another feeder's fault held nothing

Found by `fenmark fuzz`, in 1 of 4,000 seeds that all drew a switching procedure. A crew opened a fuse 35 ms after a trip on another feeder of the source. Automation cut the dead section,
and energized its far part after the crew had closed the fuse again, with no release.

**Cause.** Any sag at the loss counted as a trip of the fuse, although a fault sags the whole source.

**Fix.** Behind a switch with no controller, a sag shows no trip if no indicator in or before the section flagged fault current, and either another fault on the source explains the sag or a closed
switch sensed the loss with none. The outage is then unexplained, and is held once the controllers on both sides have reported.

**Cost.** A blown fuse's section is held if its indicator misses at the instant of another fault on the source.

**Limits.** The sag still counts as a trip if the supplying controller is silent, or its indicator is marked as bad. It also does while the other fault is unreported, or if that lies on a backup's source.

**Tests.** The cases `fuse-pulled-during-sag` and `fuse-pulled-with-sag-on-both-sides` in `internal/check/fuzz`.

**Open.** `fuse-pulled-beside-silent-switch` shows what remains, and is expected to fail.
