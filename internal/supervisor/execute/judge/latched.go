package judge

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/switchio"
)

// latchView is the view of a zone whose latest loss of voltage followed the local time lostAfter.
type latchView struct {
	zoneView
	lostAfter time.Duration
}

// hasUncountedLatch reports that a latched flag of a supplier of z may stand for more entries than one.
func (x *examination) hasUncountedLatch(z *evidence.Zone) bool {
	since, lostBefore := boundLosses(z)
	view := latchView{lostAfter: state.Never, zoneView: zoneView{
		reader: x.reader, inputs: &x.inputs, since: since, until: x.Now,
		lostBefore: max(lostBefore, x.ToLocalTime(x.next.Restriction.RaisedMs)),
	}}
	for _, t := range z.Terminals {
		if t.Report != nil && len(t.Report.Sides[t.Side].Losses) > 1 {
			losses := t.Report.Sides[t.Side].Losses
			view.lostAfter = max(view.lostAfter, x.boundChange(t.Report, losses[len(losses)-1].LostAt))
		}
	}
	return slices.ContainsFunc(z.Terminals, func(t evidence.Terminal) bool {
		return t.SupplyUntil != evidence.Never &&
			view.mayHideEntry(grid.SwitchIndex(t.Switch), grid.SegmentIndex(t.Segment)) && z.MayHaveSupplied(&t)
	})
}

// createLatchedCount returns the count of a zone for which hasUncountedLatch holds. A later status of an input, even
// with no event, may show that it has not tripped.
func (x *examination) createLatchedCount() count {
	result := count{verdict: unproved, reason: evidence.FlagLatched}
	settledAt := x.ToLocalTime(x.next.Restriction.RaisedMs) + x.Settings.GetMaxTripTime() +
		4*switchio.GetGroupWindow(x.Settings.SenseTime)
	for _, sw := range x.inputs {
		if device, report := &x.Model.Switches[sw], x.getReport(sw); device.Remote && device.IsProtective() &&
			!x.Contacts.IsSilent(sw) && (report == nil || report.SampledAfter <= settledAt) {
			result.verdict, result.awaited = provisional, append(result.awaited, sw)
		}
	}
	return result
}

// mayHideEntry reports that the latched flag of sw may stand for two trips: the one that cut the supply of near, and
// another at the same time. That is one of a switch further out or, in a loop, of the other supply. The exit of one
// would then seem to balance the entry of both. An adapter ends its history if an earlier flag could hide a passage.
func (v latchView) mayHideEntry(sw grid.SwitchIndex, near grid.SegmentIndex) bool {
	if !v.getEquipment(sw, v.since).hasLatchedFlags && !v.hasLimitation(sw, switchio.LatchesFlags) {
		return false
	}
	if own := v.listRecentLosses(sw, near); len(own) > 0 && !v.mayHaveFed(sw, near, own) {
		return false
	}
	if v.countPossibleTrips(sw, near, false) > 0 || v.hasReportedTripBeyond(sw, near) {
		return true
	}
	far := v.Model.Switches[sw].Across(near)
	supplies := v.Walker.WalkRadial(0, func(other grid.SwitchIndex, next grid.SegmentIndex) bool {
		return other != sw && !v.Draft.Laterals.Contains(next) && v.wasClosed(other)
	}, far)
	isLoop := !v.isSource(far) && (supplies.HasLoop || len(supplies.Breakers) > 1)
	return isLoop && v.countPossibleTrips(sw, far, true) > 1
}

// countPossibleTrips follows the fault current from start, away from sw, and counts the switches that may have tripped
// on it. isTowardSupply means against its direction.
func (v latchView) countPossibleTrips(sw grid.SwitchIndex, start grid.SegmentIndex, isTowardSupply bool) int {
	var trippers []grid.SwitchIndex
	// passed holds the segments behind protection that has flagged the current.
	var passed []grid.SegmentIndex
	hasFuse := false
	v.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		device := &v.Model.Switches[other]
		if other == sw || v.isSource(far) && !isTowardSupply || v.Draft.Laterals.Contains(far) || !v.wasClosed(other) {
			return false
		}
		near, fed := device.Across(far), far
		isPassed := slices.Contains(passed, near)
		if !device.Remote {
			if isPassed {
				passed = append(passed, far)
				hasFuse = hasFuse || device.IsProtective() || v.hasLaterals(far)
			}
			return !v.isSource(far)
		}
		v.addInput(other)
		if isTowardSupply {
			fed = near
		}
		losses := v.listRecentLosses(other, near)
		isUnknown := v.mayLackLoss(other, near, losses)
		isFlagged := !isTowardSupply && v.mayHaveFed(other, fed, v.dropOldFlags(losses))
		mayHaveTripped := device.IsProtective() && (isUnknown || isFlagged && v.mayHaveTrippedLate(other, losses))
		if (containsTrip(losses) || mayHaveTripped) && !slices.Contains(trippers, other) {
			trippers = append(trippers, other)
		}
		if isFlagged && (isPassed || device.IsProtective() && v.endsLastingSupply(losses[len(losses)-1])) {
			passed, hasFuse = append(passed, far), hasFuse || v.hasLaterals(far)
		}
		return !v.isSource(far) && (isUnknown || v.mayHaveFed(other, fed, losses))
	}, start)
	if hasFuse { // That protection has either failed, or a fuse has cleared its fault and the trip was for another.
		return len(trippers) + 1
	}
	return len(trippers)
}

// endsLastingSupply reports that loss is no shot's, whose trip the fault of an earlier loss explains.
func (v latchView) endsLastingSupply(loss evidence.Loss) bool {
	return switchio.HasOutlastedTrip(loss.LostAt-loss.SuppliedAt, v.Settings.GetMaxTripTime(), v.Settings.SenseTime)
}

// mayHaveTrippedLate reports that sw may have tripped after the first of losses, which a bolted fault then caused.
func (v latchView) mayHaveTrippedLate(sw grid.SwitchIndex, losses []evidence.Loss) bool {
	report := v.getReport(sw)
	tripDueBy := losses[len(losses)-1].LostAt + v.Settings.GetMaxTripTime()
	return report.SampledAt <= tripDueBy+switchio.GetGroupWindow(v.Settings.SenseTime) ||
		slices.ContainsFunc(report.RecentPassages, func(p evidence.Passage) bool {
			return p.Direction == switchio.NoPassage && p.SensedAt > losses[0].LostAt
		})
}

// dropOldFlags returns the losses of a closed switch that have flags of overlapping trips, each with only those flags.
func (v latchView) dropOldFlags(losses []evidence.Loss) (flagged []evidence.Loss) {
	for _, loss := range losses {
		if loss.Passages = loss.ListRecentFlags(v.getTripSettings()); loss.WasClosed && len(loss.Passages) > 0 {
			flagged = append(flagged, loss)
		}
	}
	return flagged
}

// hasReportedTripBeyond reports a trip in the outage that extends from start, away from sw. It reads no flag, since the
// evidence counts such a trip as an exit even if an indicator between them has missed the current.
func (v latchView) hasReportedTripBeyond(sw grid.SwitchIndex, start grid.SegmentIndex) (isFound bool) {
	v.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		device := &v.Model.Switches[other]
		if isFound || other == sw || v.isSource(far) || v.Draft.Laterals.Contains(far) || !v.wasClosed(other) {
			return false
		}
		if !device.Remote {
			return true
		}
		v.addInput(other)
		losses := v.listRecentLosses(other, device.Across(far))
		isFound = containsTrip(losses)
		return len(losses) > 0
	}, start)
	return isFound
}

func containsTrip(losses []evidence.Loss) bool {
	return slices.ContainsFunc(losses, func(loss evidence.Loss) bool { return loss.HasTripped })
}

// mayHaveFed reports that one of losses, which sw has reported, may have come with fault current into segment.
func (v zoneView) mayHaveFed(sw grid.SwitchIndex, segment grid.SegmentIndex, losses []evidence.Loss) bool {
	exit := switchio.Forward + switchio.Direction(v.Model.Switches[sw].SideOf(segment))
	return slices.ContainsFunc(losses, func(loss evidence.Loss) bool {
		return !v.getEquipment(sw, v.since).hasIndicator ||
			slices.ContainsFunc(loss.Passages, func(p evidence.Passage) bool {
				return p.Direction != exit && p.Direction != switchio.NoPassage
			})
	})
}

// mayLackLoss reports that the record of sw ends before the latest outage on the side of segment, or starts after it.
// losses is the result of listRecentLosses.
func (v latchView) mayLackLoss(sw grid.SwitchIndex, segment grid.SegmentIndex, losses []evidence.Loss) bool {
	report := v.getReport(sw)
	if report == nil {
		return true
	}
	if len(losses) > 0 {
		return report.SampledAfter < v.lostBefore && boundChangeEnd(report, losses[len(losses)-1].LostAt) < v.lostAfter
	}
	first := report.Sides[v.Model.Switches[sw].SideOf(segment)].Losses[0]
	return report.SampledAfter < v.lostBefore || v.mayFollowSince(report, first.LostAt)
}

func (v zoneView) mayFollowSince(report *evidence.Report, cabinetTime time.Duration) bool {
	return boundChangeEnd(report, cabinetTime) >= v.since
}

// listRecentLosses returns the losses that sw has reported on the side of segment, and that may have followed v.since.
func (v zoneView) listRecentLosses(sw grid.SwitchIndex, segment grid.SegmentIndex) []evidence.Loss {
	report := v.getReport(sw)
	if report == nil {
		return nil
	}
	losses := report.Sides[v.Model.Switches[sw].SideOf(segment)].Losses[1:]
	for len(losses) > 0 && !v.mayFollowSince(report, losses[0].LostAt) {
		losses = losses[1:]
	}
	return losses
}
