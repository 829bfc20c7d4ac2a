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

**What remains.** A second fault nearer the source that begins between the first one's flags and its trip takes over the current. Each flag has then risen once, as for the first fault alone (seed 54000170,
`second-fault-takes-current-before-trip`, expected to fail). Only a device whose flag rises again after each reset could show that the exit's current ended early, and only for a trip that outlasts a reset and its poll. Not built.
Seeds 54000335 and 54000536 still clear a shown fault, and are not traced.
