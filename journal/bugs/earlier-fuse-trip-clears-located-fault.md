# After an earlier fuse trip, a listed fault was forgotten

Found by a tester (a model) on real processes. A fuse blew behind a segment with no sensor, and 6 s later that segment faulted. A crew opened and marked its manual switch, and the feeder was restored.
The segment then counted as clear, and the crew was advised to close onto the fault.

**Cause.** The mark carried a finding that later reports may clear, provided that the events reach back to its first loss. Any inherited loss passed for that one.
Once the neighbour had supply again, only the harmless loss of the fuse's trip remained, and it cleared the finding.

**Fix.** Only a loss that the segment's own switches have observed, with the finding's outage number, allows that.

**Cost.** A carried finding of a segment with no sensor ends only with a repair report or a supply.

**Test.** `TestEarlierFuseTripDoesNotClearAnUnsensedFault` in `internal/supervisor/execute`.
