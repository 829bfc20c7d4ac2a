# The audit missed a repair report that took effect between two line tests

Found by `fenmark fuzz`, as `close_onto_fault`. A report was sent at 5.8 s, just after the leader died. A line test failed at 6.1 s. The next leader received the report at 10.25 s and repeated the test at 11.4 s. The acknowledgement came at 12.1 s.

**Cause.** The check was wrong. It counted a report at its sending and at its acknowledgement, so it would have allowed the same test at 12.2 s. A report with no dry run is dated by its arrival, and no supervisor can tell this one from one sent at 10.2 s.

**Fix.** An accepted report explains one repeat, while it is in flight or afterwards. The first version of this fix let it explain both.

**Tests.** `TestRepairReportInFlightAllowsOneRepeat` in `internal/check/audit`, and the regression case `seed-200085230`.
