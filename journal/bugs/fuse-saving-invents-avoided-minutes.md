# A fuse-saving trip earned avoided minutes

Found by a tester (a model). With automation disabled, a blown fuse earned 267 customer-minutes in 30 s.

**Cause.** The momentary interruption shares the fuse's incident, so the baseline had every customer wait for the lateral's repair.

**Fix.** A fault on an ordinary lateral sets no end of a repair for the baseline, since its fuse isolates it.

**Cost.** The report of a trace gives no credit for a restoration after a fuse has failed to clear such a fault.

**Test.** `TestFaultBehindAFuseAvoidsNoMinutes`.
