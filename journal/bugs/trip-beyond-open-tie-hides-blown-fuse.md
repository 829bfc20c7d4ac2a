# A trip on another feeder explained a blown fuse's current

Found by `fuzz --ordinary`, before any release. While all replicas were suspended, a fuse blew on one feeder, and a recloser tripped on its
neighbour. No lateral incident was opened, so the faulted lateral counted as clear, in 6 of 10 seeds.

**Cause.** After the suspension, the clocks could not place the passage inside the record of the tie between the feeders. The search for
candidates rightly passed that tie. So did the search for explanations, which took the neighbour's trip for one.

**Fix.** An explanation counts beyond an open switch only if its record shows it closed at some time. The first version still
passed a tie with a close in doubt, which a second seed showed.

**Tests.** The regression cases `trip-beyond-open-tie-hides-blown-fuse` and `trip-beyond-doubtful-tie-hides-blown-fuse`.
