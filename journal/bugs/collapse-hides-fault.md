# A voltage collapse hid a second fault

Found by `fuzz --devices dnp3 --ordinary --practices --with voltage-collapse`, and left open by [an earlier fix](close-onto-bolted-fault-shows-no-voltage.md).

**Causes.**

1. A zone was cleared at its loss of voltage, while the collapsing fault still burned. A second fault that began before the trip counted as clear until its flag arrived (seed 54200211).
2. A reclose onto a bolted fault brings no voltage to the segments behind it. A segment behind a silent switch took its tie's lasting outage as proof that no shot had reached it (seeds 54000060 and 54000172).

**Fix.** Both rules are in `internal/evidence/collapse.go`, and apply only to devices with `latched_flags`.

1. A loss is cleared only once each closed switch that may have supplied it has reported beyond the longest trip.
2. If a supply may have passed a silent switch since a segment's last loss, that segment is also judged by the losses above that switch, as one with no sensor is.

At first nothing polled that switch again, so an early answer left the zone `unproved` for good. The judgement now names it as awaited.

**Cost.** A zone below the tripped switch is cleared about one trip allowance later, 0.5 s by default, and needs one more poll.

With these and the fixes of the same sweep, 85 of the first 480 seeds from 54000001 failed, against 84 of the first 482 before. That run preceded the poll above, and most of its failures strand load or restore it late.
Of 150 default DNP3 seeds from 79000001, 19 failed against 20 before, and the one close onto a fault (79000104) became a wrong estimate, with [another cause](latched-entry-with-missed-exit.md).

**Tests.** The cases `fault-during-collapse-is-cleared` and `collapse-behind-silent-switch`. The first was expected to fail.

## Second attempt

Each seed below needs `--with voltage-collapse`, but for the last.

| seed | cause | fix | test |
| --- | --- | --- | --- |
| 54000085 | A tie closed onto a bolted fault, and its adapter began a new history. The count used its replaced record, which ended before the close, and the other switch had seen no voltage. | A segment with no loss since its latest possible supply is clear only once each possible supplier's record extends beyond that supply. | `TestHiddenSupplyNeedsARecordOfItsSupplier`, and `new-cabinet-hides-close-onto-bolted-fault` |
| 54000536 | The supplier had no indicator, and so sensed nothing at all. | The suppliers before it must have had no loss either. | `TestFaultThatShowsNoVoltageOrNoOwnFlagIsNotCleared` |
| 54000014 | A silent breaker closed and tripped. Its load side had stayed dead, which counted as proof that it had never closed. | That is no proof for protection with `latched_flags`. | `silent-breaker-closes-onto-bolted-fault` |
| 54000170 | A recloser tripped 0.4 s after its collapse, and then the breaker for a second fault. The rule for merged flags knew only trips that came with a loss. | It also counts a flagged device that has tripped since, or may yet. The verdict waits for that device's status. | `second-fault-takes-current-before-trip`, which was expected to fail |
| 55000061 | A fuse behind a recloser blew, and the breaker tripped 53 ms later for a second fault. That passed for a failure of the recloser. | Current that passed protection toward a fuse may stand for two faults. | `TestFaultThatShowsNoVoltageOrNoOwnFlagIsNotCleared` |

Seed 54000335 passed before these. The estimate also counted a recloser as certainly closed between its collapse and its trip (54000170, 55000186), and no longer does.

**Cost.** An unanswered close of a silent breaker or recloser leaves its zone `unproved`. So does a recloser's failure for the zones above it, if the faulted zone has a fuse.
A first version counted every flagged recloser that had not tripped. With no fuse, the other history is a masked fault, so restoration is due, and the rule was narrowed.
It also held the zones above a recloser that a shot passed toward a fault which had begun in the dead time, in both simulated storms that were played (543 and 545). It now applies only to the end of a lasting supply, and to a device that was still closed (55000298).
A record that the supervisor restarts only to align its counts has no gap, so it still counts as covering a supply (55000040).
Three of the 377 seeds from 55000001 pass before these rules and strand load with them: 55000292 has a loop, and in 55000297 and 55000315 a controller or the majority fails during the added wait.

**What remains** is `latched-flag-hides-trip-beside-fuse` (54000329, and 79000005 of `--ordinary --practices`): a fuse blows, and the protection above it trips for a second fault within `sense_ms`.
Every flag on the path rises once, the fuse has no sensor, and the voltages fall together. One fault on the trunk beside that fuse gives the same readings, and promise 6 requires the zones above it to be restored.
A rule that refuses would strand them after every fault in a zone with a fuse, so none was built. A fault counter in the device would not help while the two currents overlap.
