# Lateral incidents that were missed, split or kept

Found by `fuzz` and by testers (models). Each row's test fails without its change.

| Test | Cause | Change |
| --- | --- | --- |
| `fuse-blown-in-dead-time-unlisted` | With no leader, nothing relates two cabinets' clocks. One trip further out then explained each of two passages that were 537 ms apart, since only those within 500 ms were counted together. | All unexamined passages that cost no supply are also counted together. |
| `early-tie-mark-hides-blown-fuse` | An early closed mark of a tie put another feeder's trip and exit into the zone. | Nothing beyond a marked switch explains a passage if that side has another supply, and lost voltage while the entry kept it. |
| `pickup-briefly-unlists-blown-lateral` | A pickup's derived supply passed a blown fuse, against the last reading behind it. | Beyond a fuse, only a controller's own report ends an outage that it has reported. |
| `TestReportAfterAnOpenMarkClearsTheSegmentBeyondItsSwitch` | An open mark imposed its verdict beyond a silent controller, and no count lowers an imposed verdict. | The incident keeps that restriction itself, so the order of the mark and the report no longer matters. |
| `TestOpenMarkBehindASuppliedSuspectLeavesItLive` | Every supply of a segment with no sensor counted as assumed, so an open mark voided it. | It counts as proved if the measured supply beyond it has no other possible path. |
| `TestPossibleTripsOfFormat3WithNoPassageBecomeOneIncident` | Each flag of format 3 became an incident. | Flags of one feeder and one time become one incident. A finding moves the other candidates to a new one, since that format counted no passages. Its late date is a stated limit. |
| `TestFuseSavingTripSharesItsIncidentOnlyWithItsOwnFuse` | A lateral incident always took a new id. That made two incidents of one fault in 12 of 12 runs on native devices, although the lead named only DNP3. | A passage at the first reclose of a `fuse_saving` switch takes the id of its trip. 24 of 24 runs, half on DNP3, now have one. |

**What failed.**

- Discarding every exit beyond a marked switch that lost voltage. Without a second supply, the exit proves that the switch was closed, and a replaced fuse then left a healthy segment faulted.
- Omitting the imposed verdict only where the counts locate the fault. Beyond a silent controller behind a fuse they say `unproved`.

**Two reports of an ended hold were the check's.** It read only the committed record, and exempted each end only if nothing else was committed with it.

- `late-marks-end-hold`: a fuse was marked closed while it was open, and a reclose supplied its trunk. A slow disk committed that supply together with the next outage. If the fuse is closed, that supply ends the hold, and promise 6 requires the later pickup. If it is open, no close reaches the lateral. The readings are the same, so the guarantees state it as a limit.
- `report-with-closed-mark-ends-hold`: protection had begun the outage, so promise 8 requires no hold. The repair report was committed together with the mark of the replaced fuse.
