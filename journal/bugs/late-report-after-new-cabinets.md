# A late report cleared nothing once a cabinet had been replaced

Found by `fenmark fuzz`. A silent switch joins two segments in one fault zone, and a cabinet on the zone's boundary is replaced. The silent switch then reports, but the healthy segment stayed dead.

**Causes.**

- The logged finding kept only the verdict. Without the other switches' passages, the late report proved nothing.
- A replaced record that showed an earlier fault on one side also made findings of the pending verdicts on its other side. Those then counted as a fault's zone.

**Fix.** A finding names the switches that have not reported, and whether the others flagged one entry or no passage. Once all have reported, the segment is clear if current never entered, or entered once and left.
A pending verdict needs a finding only if it depends on the side with the flagged current.

**Why that is safe.** The complete records clear the segment by the same count. The rule does not apply beside a close by hand, a loop, a second passage or a marked indicator, or once a mark or a change of the model has fixed the finding.
The count is in the log, so it outlasts a leader. A missing switch whose own cabinet is replaced never completes it.

**Cost.** Two fields in a finding.

**Tests.** `TestLateReportDividesAZoneWithNewCabinets` and `TestNewCabinetOfTheSilentSwitchKeepsTheWholeZone` in `supervisor/execute`.
The regression cases `late-report-after-new-cabinets`, `late-report-after-new-tie-cabinet` and `new-cabinet-beside-earlier-fault`.

**A second outage.** The count was kept only for a segment with one open outage (seeds 300009360 and 200064674). It is now also kept if every earlier one is clear, with all its reports and no marked indicator,
so that nothing but the last can have shown a fault. Their brief supplies still count. The case is `late-report-of-second-outage`.
