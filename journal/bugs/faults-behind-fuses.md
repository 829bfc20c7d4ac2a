# Faults behind fuses

**Problem.** The segments behind a fuse count as clear after a trip, because the fuse should have blown. It may have failed, or a breaker may have saved it.
Only the trunk's restriction then covers the fault, so each way in which that restriction ends, or in which the zone divides, must pass it on.

| Case | Cause | Change |
| --- | --- | --- |
| `trunk-report-precedes-trip-behind-failed-fuse` | The report came while every radio was down, so the trunk was logged as live. It settled the trip when that arrived, and a close energized the fault. | A report that settles an outage which was not logged at its time makes the unreported laterals unproved. |
| `open-mark-separates-fault-behind-failed-fuse` | Only the open mark of the fuse itself passed the restriction on. That of a switch behind it left a clear zone with a tie. | Every open mark does, also before the lockout. |
| `trunk-report-in-dead-time-suspects-saved-lateral` and two more | An unpatrolled lateral was an obstacle in admission, and clear in the estimate. No close reached it. | It is part of the verdict. |
| `unsensed-fuse-cleared-by-open-mark` | A mark counted as examined at a controller with no indicator. | The examination reaches to the next indicator. With none, the lateral is unproved. A sag with a drop in current opens an incident. |
| `late-tie-mark-clears-lateral` | The current came through an unmarked tie, into a zone with no fuse, and opened no incident. | With no other candidate, the search crosses the manual switches that are recorded open. |
| `lateral-verdict-changes-at-failover` | A new leader took a lateral's closed mark for a supply. | It skips those marks. |
| `failed-test-suspects-blown-lateral` | A failed test of one zone needed a report for each lateral. | After a repair that may explain it, a lateral needs only another test. |
| `unfound-fault-suspects-blown-lateral` | A lateral that had been dead before the trip became its suspect. | A fuse that is known to have blown earlier exempts it. |
| `tripped-manual-recloser-counts-as-load` | The fault lay beyond a controller, so no incident showed the trip. | A dead reading beside a live one removes that segment's load. |
| `fuse-blows-at-source-loss` | A passage with a loss of voltage counted as a trip's, although nothing had tripped. | Complete records with no trip on the supply side make it an incident. |
| `nothing-found-keeps-hold-of-pulled-fuse` | A report of no fault ended the hold behind a fuse that a crew had pulled. | Only a found fault, or the fuse's closed mark, lets the report end it. |
| `exit-delays-examination-of-mark` | An exit that no zone needed stayed unexamined, so a mark polled its controller until compaction. | Only entries are awaited. |
| `fuse-mark-reinstates-other-feeders-lateral` | A lateral's open mark reinstated suspects wherever a switch in doubt led. | It reaches only the segments behind it. |
| `closed-mark-verdict-changes` | A failover dated the restriction after a closed mark, so the marked recloser counted as still open. | Any mark since the restriction opened ends that assumption. |

**The check was too strict in one respect.** It took a clear segment behind a fuse for one that any close may energize, although the faulted trunk is in the same zone.
It already made that exception for ordinary laterals, and now makes it for every fuse.

**Rejected.**

- Keeping the restriction of a fused segment open until the trunk's ends. Its counts would be judged again after the breaker has closed, and would then locate the fault there.
- Relying on the absence of a sag. One datagram carries it, and nothing logs it.
- Letting a closed mark free the trunk (`inspected-fuse-blocks-untested-pickup`, `open-mark-of-other-fuse-blocks-trunk`). With that change, a history with an early mark
  and the same readings energized the fault and blew the fuse again, or failed a test against it. The auditor excused both, because no mark followed the close by hand.
  `TestClosedMarkOfCandidateBlocksPickupInBothHistories` plays both histories.
