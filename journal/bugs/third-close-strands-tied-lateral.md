# Three untested closes stranded a zone with a tied lateral

**Found by** a tester (a model), in 3 of 3 runs on real processes.

**How it showed.** After any three closes with no line test, however far apart, a fused lateral with a manual tie was unproved, and its zone stayed dead.

**Cause.** The count of supplies in a row that tripped was reset only by a sensor that no fuse divides from the segment.

**Fix.** Any lasting supply of its zone resets it. That ends no restriction.

**Cost.** None seen. **Test.** `TestLastingSuppliesOfATiedLateralCountAsNoTrips`.
