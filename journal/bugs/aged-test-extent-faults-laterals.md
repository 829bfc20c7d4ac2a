# The laterals of a faulted zone became faulted with no report

Found by `fuzz`, in seed 54000076 of `--ordinary --practices`. A breaker's last shot fails its test 70 ms before a grant opens the next switch, and the segment beyond is then picked up.
The zone's laterals needed a line test, and 13 s later a repair report.

**Cause.** Only time bounds showed that the test had reached the next segment. They widened with age, and the test then seemed to have failed on the zone alone.

**Fix.** The certain extent of a test is logged as soon as a segment of it has had supply again, and not only when events are dropped.

**Cost.** One more logged record for each failed test that reached a segment which is picked up.

**Test.** The case `aged-test-extent-faults-laterals`.
