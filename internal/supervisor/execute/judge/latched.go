package judge

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// hasUncountedLatch reports that a latched flag of a supplier of z may stand for more entries than one.
func (x *examination) hasUncountedLatch(z *evidence.Zone) bool {
	view := zoneView{
		reader: x.reader, inputs: &x.inputs, since: z.FindEarliestLoss(), until: x.Now,
		lostBefore: x.ToLocalTime(x.next.Restriction.RaisedMs),
	}
	return slices.ContainsFunc(z.Terminals, func(t evidence.Terminal) bool {
		return t.SupplyUntil != evidence.Never &&
			view.mayHideEntry(grid.SwitchIndex(t.Switch), grid.SegmentIndex(t.Segment)) && z.MayHaveSupplied(&t)
	})
}

// mayHideEntry reports that the latched flag of sw may stand for two trips: the one that cut the supply of near, and
// one of a switch further out at the same time. The exit of the second would then seem to balance the entry of the
// first. An adapter ends its history if a flag that was set earlier could hide a passage.
func (v zoneView) mayHideEntry(sw grid.SwitchIndex, near grid.SegmentIndex) bool {
	if !v.Model.Switches[sw].LatchedFlags {
		return false
	}
	if own := v.listRecentLosses(sw, near); len(own) > 0 && !v.mayHaveFed(sw, near, own) {
		return false
	}
	mayHaveTrip := false
	v.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		device := &v.Model.Switches[other]
		if other == sw || v.isSource(far) || v.Draft.Laterals.Contains(far) || !v.wasClosed(other) {
			return false
		}
		if !device.Remote {
			return true
		}
		v.addInput(other)
		losses := v.listRecentLosses(other, device.Across(far))
		isUnknown := len(losses) == 0 && v.mayLackLoss(other, device.Across(far))
		mayHaveTrip = mayHaveTrip || device.IsProtective() && isUnknown ||
			slices.ContainsFunc(losses, func(loss evidence.Loss) bool { return loss.HasTripped })
		return isUnknown || v.mayHaveFed(other, far, losses)
	}, near)
	return mayHaveTrip
}

// mayHaveFed reports that one of losses, which sw has reported, may have come with fault current into segment.
func (v zoneView) mayHaveFed(sw grid.SwitchIndex, segment grid.SegmentIndex, losses []evidence.Loss) bool {
	exit := switchio.Forward + switchio.Direction(v.Model.Switches[sw].SideOf(segment))
	return slices.ContainsFunc(losses, func(loss evidence.Loss) bool {
		return v.Model.Switches[sw].Indicator == grid.IndicatorNone ||
			slices.ContainsFunc(loss.Passages, func(p evidence.Passage) bool {
				return p.Direction != exit && p.Direction != switchio.NoPassage
			})
	})
}

// mayLackLoss reports that the record of sw ends before the latest outage on the side of segment, or starts after it.
func (v zoneView) mayLackLoss(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	report := v.getReport(sw)
	if report == nil {
		return true
	}
	own := &report.Sides[v.Model.Switches[sw].SideOf(segment)]
	return own.IsLive && report.SampledAfter < v.lostBefore || v.mayFollowSince(report, own.Losses[0].LostAt)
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
