# A restoration overloaded a feeder at light load

Found by a tester (a model). A segment with a fixed capacitor put 1,032 kVA on a 950 kVA feeder at scale 0.2. At the peak it would have drawn 854 kVA.

**Cause.** The limit check solved only the peak, with all cold load. Charging does not scale, so less load can mean more current.

**Fix.** Where a tree has charging or negative load, the lowest scale is solved too. Loadings are convex in the load, so the two ends bound the range.
At each, every segment has an interval from no cold load to all of it, and each branch takes the worse end. Solving only "all cold" and "none cold" is not enough, since cold loads end one by one.
The new test also showed that the bound of reverse flow took charging at the source's voltage, which reverse flow exceeds. It now bounds that rise.

**Cost.** Two load flows for a check on such networks, if the forecast has several scales.

**Tests.** `TestCheckCoversEveryScaleAndColdLoad` in `internal/supervisor/limits`.
