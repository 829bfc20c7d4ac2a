# A restore with silent radios stalled the leader

**Found by** a tester (a model), on real processes. With 100 to 200 ordinary feeders dead and a third of the radios down, a restore gave turns of 6 to 47 s.

**Cause.** After a restore each silent tie may be closed, so the dead feeders form one region. Each silent recloser with a line test may have failed a shot onto all of it, so the assumed tests had reclosers times segments members.
Every estimate of the region derived each. One such test also joined the whole region into one area, since its suspects share a retest, and each feeder searched for that area.

**First fix.** The survey compares the members of each test once, on a sorted list. At 150 feeders the longest turn was still 4.7 s, at a load average near 110 on 32 cores.

**Fix.** An assumed test that spans over eight feeders ends at the unverified switches. Each dead segment beyond them gets a [lost test](restore-forgets-failed-line-test.md) that lasts past the last shot,
and so does each outage that is logged later and may have begun by then.

**Safety.** Both forms require a line test or a later repair report. A lost test also ends by the complete records of every switch that could have conducted it, which a silent tie or the silent recloser prevents.
The ban on repeating a test concerns the segments that it certainly reached, and those stay in it.

**Result.** One replica on one worker in virtual time, with every source of 150 ordinary feeders lost, a third of the controllers silent, and a load average near 85. The run on real processes was not repeated.

| first 9 s after the restore | members of tests | longest turn | processor time |
| --- | --- | --- | --- |
| before | 18,223 | 1.19 s | 237 s |
| after | 111 | 0.27 s | 42 s |

The rest is bounded work on areas of up to 2,048 segments that switches in doubt join, which is repeated for each of their feeders.

With the bound at one feeder, 300 seeds from 57000 `--with reclosing,silent-restart,radio-outages,majority-loss` limited 39 tests, and none was unsafe. Seed 57095 then failed the check of estimates:
a segment stopped needing a line test with no new event. The time matches a heartbeat that completed the records. That was not traced further.

**Cost.** Beyond such ties a repair report counts up to 10 s later, and a proof that the log is complete ends no such restriction.
If the test reached a live segment, any outage that begins before the last shot waits for a line test or complete records.

**Tests.** `TestAssumedTestsAfterARestoreAreLinearInTheSilentFeeders` and `TestSegmentsBeyondALimitedTestNeedALineTestUntilItsLastShot` in `internal/supervisor/execute`.
