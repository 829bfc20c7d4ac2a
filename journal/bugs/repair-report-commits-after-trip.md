# The audit counted a repair report from its acknowledgement

Found by `fenmark fuzz`. A silent switch joins two segments in one fault zone. The faulted one is repaired. A report for the other was sent 0.5 s before the trip, and acknowledged 0.3 s after it.
That segment stays a suspect, and the audit counted 1,213 kW as stranded.

**Cause.** The check was wrong. A patrol that ended before the fault says nothing about it, so the supervisor is right to wait for another report. The auditor took the segment out of the zone at the acknowledgement.

**Fix.** It uses the time at which the report was sent. A report sent after the trip still obliges the supervisor.

**Test.** `TestRegressions/repair-report-commits-after-trip` in `internal/check/fuzz`.
