# Fuse blown just before trip stays unlisted (open)

Found by a tester (a model) on real processes. If a fuse blows within about 0.1 s before an upstream trip, its dead, faulted lateral counts as restored, with no outage and no alarm (a case that a794a81 missed).

**Open.** No fix was tried. It has no test yet.
