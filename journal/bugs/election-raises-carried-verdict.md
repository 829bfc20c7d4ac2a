# An election briefly made a segment behind a silent recloser need a line test

Found by `fuzz`, with seed 320006398. A segment behind a silent recloser had a carried `unproved` finding, which a supply through that
recloser may ignore. For 0.6 s after a restart of all replicas, the segment needed a line test. The error was on the safe side.

**Cause.** A new leader has yet to find the recloser silent. With all events present, the verdict is `provisional` during that time,
and the planner waits. A carried finding gave the settled verdict `unproved` instead.

**Fix.** A carried finding is `provisional` too while the report of one of its trippers is awaited.

**Cost.** A plan for that segment can wait until the recloser answers or counts as silent, as it does with no finding.

**Test.** `TestRegressions/seed-320006398`.
