# A repair report behind silent switches omitted a segment that had just tripped

**Found by** `TestRepairReportBehindSilentSwitchesWaitsForTheirNeighbours`, once the radio's draws changed. The fault stayed located, but the answer did not list its segment as uncleared.

**Cause.** Any late enough status of a neighbour settled the report, even one that showed the loss of supply before the segment itself was logged as dead.

**Fix.** Only a neighbour on a live segment counts.

**Cost.** With no such neighbour's answer, the report waits for up to 3 s.
