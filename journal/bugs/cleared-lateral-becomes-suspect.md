# A cleared lateral with no sensor became a suspect again

Found by `fenmark fuzz` and by `TestRandomCrewSequences`. After a compaction, the lateral briefly needed a line test. After the closed mark of a manual tie whose backup had had an outage, it was `faulted`.

**Cause.** A carried finding may rise while reports are missing, and a segment with no sensor always counted as lacking its own. The events that remained after the finding was carried then overruled it.

**Fix.** Such a finding is final if it is clear, a sensor observed the loss, and every controller around the zone has reported. A later loss, a closed mark toward a fault and a bad-indicator mark still raise the verdict.

The same happened when the finding of a restored neighbour ended, since only that finding showed which inherited losses had been judged. Any carried segment of the same trip now shows that.

**Tried.** Keeping the backup's ended outage from crossing the tie did not fix the second case.

**Tests.** The case `open-mark-before-trip-report` in `internal/check/fuzz`, and `TestTieMarkAfterAnEndedOutageOfTheBackupInventsNoFault` and `TestSuppliedLateralGainsNoFaultFromAnEarlierTrip` in `internal/supervisor/execute`.
