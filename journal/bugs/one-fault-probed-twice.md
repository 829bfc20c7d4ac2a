# One fault could be probed twice

Suspected by two models that read the code, and reproduced in virtual time.

**Cause.** Every repair report allowed another probe, even one whose dry run preceded the fault and that cleared nothing. So did a supply that ended in a trip, unless the segment was logged as faulted, which it is not after an unanswered probe.

**Fix.** Only a report that clears the segment allows another probe. A probed segment counts as dead until its supply has outlasted a trip, as a faulted one does.

**Cost.** A doubtful segment that passes its probe shows as live only after the next status.

**Tests.** `TestRepairReportThatClearsNothingAllowsNoSecondProbe` and `TestUnansweredProbeOutlastsABriefSupply` in `internal/supervisor/execute`.
