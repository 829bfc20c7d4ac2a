package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// getTerminal returns the side of sw in segment, from its newest status.
func (l *Leader) getTerminal(sw grid.SwitchIndex, segment grid.SegmentIndex) telemetry.Terminal {
	return l.Links.Link(sw).Terminal(l.model.Switches[sw].SideOf(segment))
}

// showsLossBefore reports that the status of sw shows segment in its latest outage, and that this began before a local time.
func (l *Leader) showsLossBefore(sw grid.SwitchIndex, segment grid.SegmentIndex, at time.Duration) bool {
	return l.Links.ShowsLatestLoss(sw, segment) && l.Links.Link(sw).LostBefore[l.model.Switches[sw].SideOf(segment)] < at
}

// listReportedLosses identifies the outage of a dead segment at each boundary controller that has reported it.
func (l *Leader) listReportedLosses(segment grid.SegmentIndex) (losses []*statepb.Loss) {
	for _, sw := range l.model.Segments[segment].Switches {
		if terminal, ok := l.getDeadTerminal(sw, segment); ok && terminal.LossNumber != 0 {
			losses = append(losses, &statepb.Loss{Address: uint32(l.model.GetAddress(sw)), Reading: terminal.LossNumber})
		}
	}
	return losses
}

// findLosses returns the reported losses of segment. An earlier close may have ended
// one outage unseen, so its losses can only be confirmed.
func (l *Leader) findLosses(segment grid.SegmentIndex) []*statepb.Loss {
	record := l.draft.Segment(segment)
	return slices.DeleteFunc(l.listReportedLosses(segment), func(loss *statepb.Loss) bool {
		return (record.AdmittedColdFactor > 0 || l.hasLostSupplyAgain(segment)) && !slices.ContainsFunc(record.Losses, func(logged *statepb.Loss) bool {
			return logged.Address == loss.Address && logged.Reading == loss.Reading
		})
	})
}

// recordLosses identifies the outages of an area in the log, for a crew's close that
// no leader sees. While reports are awaited, it adds only to an entry that is due anyway.
func (l *Leader) recordLosses(area []grid.SegmentIndex) {
	if !l.draft.HasChanges() && slices.ContainsFunc(area, l.isAwaitingReports) {
		return
	}
	for _, segment := range area {
		if len(l.draft.Segment(segment).Losses) > 0 {
			continue
		}
		if losses := l.findLosses(segment); len(losses) > 0 {
			l.draft.UpdateSegment(segment, func(record *statepb.Segment) { record.Losses = losses })
		}
	}
}

// findLoss returns the loss that the controller of sw reported, or nil.
func (l *Leader) findLoss(losses []*statepb.Loss, sw grid.SwitchIndex) *statepb.Loss {
	for _, loss := range losses {
		if int(loss.Address) == l.model.GetAddress(sw) {
			return loss
		}
	}
	return nil
}

// containsLoss reports that the latest outage at a terminal of sw is the one that losses identify.
func (l *Leader) containsLoss(losses []*statepb.Loss, sw grid.SwitchIndex, terminal telemetry.Terminal) bool {
	loss := l.findLoss(losses, sw)
	return loss != nil && loss.Reading == terminal.LossNumber
}

// followsLoss reports that the latest outage at a terminal of sw is later than the one that losses identify.
func (l *Leader) followsLoss(losses []*statepb.Loss, sw grid.SwitchIndex, terminal telemetry.Terminal) bool {
	loss := l.findLoss(losses, sw)
	return loss != nil && loss.Reading < terminal.LossNumber
}

// precedesEnergization reports that a local time is before any close that ends the outage of
// segment. DiedBefore shows that only if this leader logged the outage: a state reload resets it.
func (l *Leader) precedesEnergization(segment grid.SegmentIndex, at time.Duration) bool {
	return l.reviews[segment].isOwnOutage && at < l.draft.SegmentTimes(segment).DiedBefore
}

// getLossTime returns a lower bound on when a dead segment lost supply. A live status
// counts only if it precedes the outage.
func (l *Leader) getLossTime(segment grid.SegmentIndex) time.Duration {
	bound := l.Links.LostAfter(segment)
	for _, sw := range l.model.Segments[segment].Switches {
		link, terminal := l.Links.Link(sw), l.getTerminal(sw, segment)
		if terminal.Live && (terminal.LossNumber == 0 || l.precedesEnergization(segment, link.ReceivedAt)) {
			bound = max(bound, link.SampledAfter)
		}
	}
	return bound
}

// getPickupLossTime is getLossTime for a segment that is energized, or is about to be. One that no
// controller measures is energized through a closed switch, and lost supply with the segment
// beyond it. That may be any of the nearest measured segments, so the earliest loss counts.
func (l *Leader) getPickupLossTime(segment grid.SegmentIndex) time.Duration {
	bound := l.getLossTime(segment)
	if l.isMeasured(segment) {
		return bound
	}
	var losses []time.Duration
	l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		switch {
		case !l.draft.IsClosed(sw):
		case l.draft.IsDead(far) && l.draft.Segment(far).Incident != l.draft.Segment(segment).Incident:
			losses = append(losses, state.Never) // A crew may have joined two outages.
		case l.isMeasured(far) || l.model.Segments[far].Source != grid.None:
			losses = append(losses, l.Links.LostAfter(far))
		default:
			return true
		}
		return false
	}, segment)
	if len(losses) == 0 {
		return bound
	}
	return max(bound, slices.Min(losses))
}

// isMeasured reports that a boundary controller of segment is in contact, or has reported its outage.
func (l *Leader) isMeasured(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		_, isReported := l.getDeadTerminal(sw, segment)
		return isReported || l.Links.Link(sw).IsHeard() && !l.isSilent(sw)
	})
}

// getLoggedLossTime returns a lower bound on the start of the outage that the log holds for segment, which a later one may have replaced.
func (l *Leader) getLoggedLossTime(segment grid.SegmentIndex) time.Duration {
	bound := state.Never
	if l.reviews[segment].isOwnOutage {
		bound = l.reviews[segment].lostAfter
	}
	for _, sw := range l.model.Segments[segment].Switches {
		supply := l.Links.Link(sw).Supplies[l.model.Switches[sw].SideOf(segment)]
		if supply.LossNumber == 0 || l.findLoss(l.draft.Segment(segment).Losses, sw).GetReading() > supply.LossNumber {
			bound = max(bound, supply.LiveAt)
		}
	}
	return bound
}

// getDeadTime returns an upper bound on how long a segment has been dead. If a crew's close
// has interrupted the outage, the part before it counts too, since its cold load still holds.
func (l *Leader) getDeadTime(segment grid.SegmentIndex) time.Duration {
	lossTime := l.getPickupLossTime(segment)
	if l.draft.Segment(segment).AdmittedColdFactor == 0 && l.hasLostSupplyAgain(segment) {
		lossTime = l.getLoggedLossTime(segment)
	} else if l.reviews[segment].isOwnOutage {
		lossTime = max(lossTime, l.reviews[segment].lostAfter)
	}
	return telemetry.Lengthen(l.now - lossTime)
}
