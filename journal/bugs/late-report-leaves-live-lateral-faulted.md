# A late report left a live lateral faulted

Found by a tester (a model). If the next radio was briefly down when a main-line fuse blew, a healthy lateral stayed `faulted` after automation had energized it, and stranded its neighbour at the next outage.

**Not reproduced.** The report kept no case, and four variants of its description pass on the third release. The possible trips that it blamed no longer exist.
One variant did strand load in the first version of [lateral incidents](../lateral-incidents.md): a segment left its incident when its controllers cleared it, but an unsensed
segment behind a manual switch stayed. Both now leave together.

**Test.** `TestLateReportBehindAMainLineFuseLeavesNoVerdictOnALiveLateral`.
