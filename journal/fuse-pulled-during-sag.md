# A fuse that is pulled during another feeder's fault holds nothing (open)

Found by `fenmark fuzz`, in 1 of 4,000 seeds that all drew a switching procedure. A crew opened a fuse 35 ms after a trip on another feeder of the source. Automation cut the dead section,
and energized its far part after the crew had closed the fuse again, with no release.

**Cause.** From the logs: the first segment's loss came with the other feeder's sag, so it counted as a blown fuse's. The far segment's loss had no sag and was unexplained, but that ended at the closed mark.

**Not fixed.** No fix was tried. An open mark cannot say whether a fuse was pulled or had blown.

**Test.** The regression case of the same name, which is expected to fail.
