# A restore with silent radios stalls the leader

**Found by** a tester (a model), on real processes. With 100 to 200 ordinary feeders dead and a third of the radios down, a restore gave turns of 6 to 47 s. **It is narrowed, and still open.**

**Cause.** After a restore each silent tie may be closed, so the dead feeders form one region. Each silent recloser with a line test may have failed a shot onto all of it, so the assumed tests have reclosers times segments members.
Every estimate of the region derives each. The survey also compared the members of each test quadratically, for each segment.

**Fix.** That comparison is made once for each test, on a sorted list. At 150 feeders the longest turn is 4.7 s, at a load average near 110 on 32 cores, and leaders are still replaced.

**Not tried.** The tests of one region could share their extent and their proofs, or one assumed test could stand for all. Either changes what forbids a close, and needs its own safety argument.

**Test.** `TestAssumedTestsAfterARestoreAreLinearInTheSilentFeeders` is expected to fail. No test covers the comparison's cost.
