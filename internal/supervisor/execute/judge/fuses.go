package judge

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
)

// isProtectedByFuse reports that a fault in the segment would have blown a fuse on its supply path, and that no passage
// is left over for that. A fuse that fails to open is the subject of the repair report for the trunk.
func (x *examination) isProtectedByFuse(z *evidence.Zone, result *count) bool {
	since := min(
		z.FindEarliestLoss(),
		x.ToLocalTime(x.next.Restriction.OpenedMs)-x.Settings.GetMaxTripTime()-time.Second,
	)
	suppliers := listSuppliers(z.Terminals)
	if len(suppliers) != 1 || suppliers[0].Fuse == grid.None || x.Model.Switches[suppliers[0].Fuse].Remote {
		return false
	}
	switch result.reason {
	case evidence.UnseenTrip:
		if hasFlag(z, false) || x.countPassagesSince(&suppliers[0], since) != 0 ||
			x.wasLostBefore(&suppliers[0], since) {
			return false
		}
		// An indicator can miss, so no switch up to the one that tripped may have flagged a second passage.
		for t := &suppliers[0]; !t.HasTripped() && t.ListBeyond != nil && !x.hasStayedLiveBeyond(t, since); {
			if suppliers = listSuppliers(t.ListBeyond()); len(suppliers) != 1 {
				break
			}
			if t = &suppliers[0]; t.IsSilent || !t.HasIndicator {
				continue
			}
			if passageCount := x.countPassagesSince(t, since); passageCount < 0 || passageCount > 1 {
				return false
			}
		}
		// One that tripped with no flag counts nothing.
		return len(suppliers) != 1 || !suppliers[0].HasTripped() || !suppliers[0].HasIndicator ||
			x.countPassagesSince(&suppliers[0], since) != 0
	case evidence.EntryLeftOver, evidence.EntryBesideSilence:
		for len(suppliers) == 1 && x.countPassagesSince(&suppliers[0], since) == 1 {
			t := &suppliers[0]
			if t.HasTripped() || t.ListBeyond == nil {
				return t.HasTripped() && !x.getEquipment(grid.SwitchIndex(t.Switch), since).savesFuses
			}
			suppliers = listSuppliers(t.ListBeyond())
		}
	default:
	}
	return false
}

// isJoinedToSupplier reports that switches which have no controller, and are recorded as closed, join the segment to
// that of the first supplier of z.
func (x *examination) isJoinedToSupplier(z *evidence.Zone) bool {
	return slices.Contains(x.Walker.WalkClosed(func(sw grid.SwitchIndex) bool {
		return !x.Model.Switches[sw].Remote && x.Draft.IsClosed(sw)
	}, x.segment).Segments, grid.SegmentIndex(listSuppliers(z.Terminals)[0].Segment))
}

// hasStayedLiveBeyond reports that the far side of t has had supply from the local time since until its report.
func (x *examination) hasStayedLiveBeyond(t *evidence.Terminal, since time.Duration) bool {
	if t.Report == nil || t.IsSilent {
		return false
	}
	far := &t.Report.Sides[1-t.Side]
	return far.IsLive &&
		(len(far.Losses) == 1 || boundChangeEnd(t.Report, far.Losses[len(far.Losses)-1].LostAt) < since)
}

// wasLostBefore reports that the segment lost its supply before the first loss of supplier after the local time since.
// Only a switch between the two can have cut it.
func (x *examination) wasLostBefore(supplier *evidence.Terminal, since time.Duration) bool {
	lostBefore := x.ToLocalTime(x.next.Restriction.OpenedMs)
	for _, s := range x.sides {
		if index := len(s.Losses) - int(int32(s.LossCount-x.next.SettledOutage)); index > 0 && index < len(s.Losses) {
			lostBefore = min(lostBefore, boundChangeEnd(s.report, s.Losses[index].LostAt))
		}
	}
	losses := supplier.Report.Sides[supplier.Side].Losses[1:]
	index := slices.IndexFunc(losses, func(loss evidence.Loss) bool {
		return boundChangeEnd(supplier.Report, loss.LostAt) >= since
	})
	return index >= 0 && x.boundChange(supplier.Report, losses[index].LostAt) > lostBefore
}

// examinationInterval is how often a segment is judged while it waits for the examination of a passage.
const examinationInterval = 50 * time.Millisecond

// awaitLateralIncident is for a segment that only the controllers before its fuse have cleared. It reports that one of
// them may hold an earlier passage which that fuse has cleared, and lists the suppliers whose reports would show it.
func (x *examination) awaitLateralIncident(z *evidence.Zone) (awaited []grid.SwitchIndex, isAwaited bool) {
	awaited = slices.DeleteFunc(x.listAwaited(), func(sw grid.SwitchIndex) bool {
		return x.hasReportedOutage(sw) || !slices.ContainsFunc(z.Terminals, func(t evidence.Terminal) bool {
			return t.Switch == int(sw) && t.SupplyUntil != evidence.Never
		})
	})
	if len(awaited) > 0 {
		return awaited, true
	}
	isRecent := x.Now < x.ToLocalTime(x.next.Restriction.RaisedMs)+getReportHorizon(x.termView)
	if isAwaited = isRecent && x.NewEstimate().HasUnexaminedPassage(x.segment); isAwaited {
		x.recheckAt = min(x.recheckAt, x.Now+examinationInterval)
	}
	return nil, isAwaited
}
