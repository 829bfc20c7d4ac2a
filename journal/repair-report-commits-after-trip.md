# A repair report that was sent before a trip leaves its segment a suspect (open)

Found by `fenmark fuzz`. A silent switch joins two segments in one fault zone. The faulted one is repaired. A report for the other was sent 0.5 s before the trip, and acknowledged 0.3 s after it.
That segment stays a suspect, and the audit counts 1,213 kW as stranded.

**The check is probably wrong.** A patrol that ended before the fault says nothing about it, so the supervisor is right to wait for another report.
The shrunk case needs the early report, which suggests that the check counts it from its acknowledgement. That was not traced, and the check is unchanged.

**Test.** `TestRegressions/repair-report-commits-after-trip` in `internal/check/fuzz`, expected to fail.
