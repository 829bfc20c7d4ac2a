# Late report leaves live lateral faulted (open)

Found by a tester (a model) on real processes. If the next radio is briefly down when a main-line fuse blows, a healthy lateral stays `faulted` after automation has energized it, and strands its neighbour at the next outage.

**Open.** No fix was tried. It has no test yet.
