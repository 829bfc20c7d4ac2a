# Three simultaneous faults leave a healthy suspect untested (open)

Found by `fuzz`, with seed 310025696. Three faults occur on one feeder within 21 ms. One is repaired, and the leader's disk fills. A healthy segment stays dead as `faulted`.

**Open.** The cause is not traced, and no fix was tried. The regression case of this name is expected to fail.
