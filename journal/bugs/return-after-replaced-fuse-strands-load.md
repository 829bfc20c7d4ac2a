# A return to normal soon after a fuse's replacement strands load

Found by a tester (a model) on real processes. Within about 30 s of the replacement, a return opened the tie. Its close was refused, since the fused lateral was `unproved` and no switch had a line test. A trip upstream had the same result.

**Cause.** For a segment with no sensor, every retained passage counted as a possible trip of its fuse, even that of the repaired fault.

**Fix.** A passage that provably precedes the segment's repair report does not count.

**Tests.** In `internal/supervisor/execute`: `TestReturnSoonAfterAReplacedFuseRestoresItsLoad` and `TestUpstreamTripSoonAfterAReplacedFuseRestoresItsLoad`. `TestFuseThatBlowsAfterItsRepairReportKeepsItsLateralSuspect` checks that a later passage counts.
