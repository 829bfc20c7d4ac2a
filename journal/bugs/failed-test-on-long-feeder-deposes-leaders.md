# A failed line test on a long feeder deposed the leader

**Found by** a tester (a model), on real processes. One fault on 812 segments gave 7 or 8 leaders, and restoration after 37 s. The release had 5, and 26 s.

**Cause.** Each lateral that regained supply, and each outdated segment of a survey, built a new estimate of the same failed test, which walks the whole feeder.

**Fix.** Both review each test once.

**Gain.** That case has one leader, and is restored after 10.9 s. Its longest turn was still 0.95 s, at a load average near 180 on 32 cores.

**Cost.** None seen.

**Test.** `TestWorkOfAFailedTestIsLinearInItsLaterals`.
