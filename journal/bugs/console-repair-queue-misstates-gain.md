# The repair queue misstated what a repair restores

Found by a tester (a model) in a browser, on a sparse network of 24 feeders after 15 faults. The first repair promised 610 customers and brought back 749.
One that restored "0 kW" ranked above eight that restored load. The rows showed only the customers of the fault's own alarm.

**Cause.** The ranking gave every dead segment the full cold load and every live one none, and ignored measured load and the need for a line test.
It kept a gain that an earlier repair in another area had changed, and it left out load that a repair restores by making room on a shared backup.

**Fix.** The ranking takes each segment's cold load by its time out, the logged cold and measured loads, and the leader's word on line tests.
It plans each repair again when its turn comes, then plans the healthy dead segments around the sources involved, and ranks their areas anew.
A row names its customers, and that it assumes the repairs above it. With the same faults, the first repair now promises 749 and brings back 749.

**What no fix covers.** The figures are for a repair done now; cold load grows until the crew has finished. The order is greedy, by the load in the fault's own dead area.

**Cost.** A ranking runs the planner more often. The slowest in `go run ./tools/repairbench -storms 1` took 481 ms, against 455 ms before, in one run each on a busy machine.

**Tests.** `TestRepairRestoresWhatTheQueuePromises` in `internal/console`, and `TestRepairIsCreditedWithLoadForWhichItMakesRoom` in `internal/repair`.
