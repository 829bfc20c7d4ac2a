# A late report does not clear a segment that has a lateral with no sensor

Found by a tester (a model) on real processes. The remote switch s3 joins a3 to a4, which has a remote tie. A manual switch joins the lateral m1, with no sensor, to a4.

1. The radio of s3 fails for 50 s. One second into that, a fault begins in a3. Its zone is a3, a4 and m1.
2. The radio returns. s3 reports no passage, and is opened.
3. The healthy m1 stays `faulted`, and a4 `inseparable`. The tie never closes, and the advice sends a crew to m1.

If the radio fails for 20 s, both are restored. In `fenmark simulate` the auditor reports `time_limit`, also with a fuse in place of the manual switch. It reports none with a failure of 35 s, or with no lateral.

**Cause.** The finding is carried while s3 is silent. `CarriedFinding.revise` and `isClearedByLateReports` both need `isFirstLoss`, which is false for every inherited loss. So no report can clear a segment with no sensor.

**Fix.** The finding of a segment with no sensor carries the count of passages around all that unmoved manual switches and fuses join to it. The late reports complete that count.

**Why it is safe.** The count exists only if the finding rests on one observed loss, with no loop, and it is dropped if a further loss is carried. A mark or a possible trip on a joining switch leaves it incomplete.
It clears the segment only if current never entered, or entered once and left, which prompt reports would have shown too.

**Tests.** `TestLateReportClearsAnUnsensedLateral` and `TestLateReportKeepsAnEarlierFaultOfAnUnsensedLateral` in `internal/supervisor/execute`.
