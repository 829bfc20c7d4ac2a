# The report's interruptions differed from the plant's

Found by testers (models): the report invented interruptions of under 0.05 s upstream of a trip, and lacked an outage that ended behind a dead radio. A comparison with
the plant's trace then showed outages dated up to 29 s late, and two outages merged into one.

**Cause.** The history recorded `Segment.dead`, which is the leader's belief at the time.

**Fix.** The leader matches each time that it set `dead` with an outage that the segment's own switches numbered. If the counts or the times differ, it logs corrections,
which no switching reads. A first attempt added only the missed outages and refuted only those that a measurement ended: 9 of 10 storms still differed. Dating a loss by
the neighbours' records took the age of an older fault, so only the segment's own count.

About 1 storm in 1,000 still kept a false outage of a segment that was dead at the end, since only a heartbeat could refute it. Such a segment is now examined again.

**Cost.** Three fields in a segment's record. A switch with no controller that moves unseen is still dated by its mark or by inference.

**Test.** `TestReportOfAStormEqualsThePlantsTrace`, where `-storms` sets the number of seeds, and `TestOutageThatEndsBehindADeadRadioIsReported` in `internal/history`.
