package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// getTerminal returns the side of sw in segment, from its newest status.
func (l *Leader) getTerminal(sw grid.SwitchIndex, segment grid.SegmentIndex) telemetry.Terminal {
	return l.Links.Link(sw).Terminal(l.model.Switches[sw].SideOf(segment))
}

// findLosses identifies the outage of a dead segment at each boundary controller that has reported
// it. An earlier close may have ended one outage unseen, so its losses can only be confirmed.
func (l *Leader) findLosses(segment grid.SegmentIndex) (losses []*statepb.Loss) {
	record := l.draft.Segment(segment)
	for _, sw := range l.model.Segments[segment].Switches {
		terminal, ok := l.getDeadTerminal(sw, segment)
		if ok && terminal.LossNumber != 0 && (record.AdmittedColdFactor == 0 || l.containsLoss(record.Losses, sw, terminal)) {
			losses = append(losses, &statepb.Loss{Address: uint32(l.model.GetAddress(sw)), Reading: terminal.LossNumber})
		}
	}
	return losses
}

// containsLoss reports that the latest outage at a terminal of sw is the one that losses identify.
func (l *Leader) containsLoss(losses []*statepb.Loss, sw grid.SwitchIndex, terminal telemetry.Terminal) bool {
	return slices.ContainsFunc(losses, func(loss *statepb.Loss) bool {
		return int(loss.Address) == l.model.GetAddress(sw) && loss.Reading == terminal.LossNumber
	})
}

// hasNoNewLoss reports that sw shows segment live, with no outage after the last one that the log has ended.
func (l *Leader) hasNoNewLoss(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	terminal := l.getTerminal(sw, segment)
	return terminal.Live && (terminal.LossNumber == 0 || l.containsLoss(l.getLastColdLoad(segment).GetLosses(), sw, terminal))
}

// getLossTime returns a lower bound on when a dead segment lost supply. A live status
// counts only if it precedes the outage, which its time of receipt cannot show.
func (l *Leader) getLossTime(segment grid.SegmentIndex) time.Duration {
	bound := l.Links.LostAfter(segment)
	for _, sw := range l.model.Segments[segment].Switches {
		if l.hasNoNewLoss(sw, segment) {
			bound = max(bound, l.Links.Link(sw).SampledAfter)
		}
	}
	return bound
}

// getDeadTime returns an upper bound on how long a segment has been dead. One that no
// controller borders lost supply with the segments that manual switches join to it.
func (l *Leader) getDeadTime(segment grid.SegmentIndex) time.Duration {
	lossTime := l.getLossTime(segment)
	if !slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool { return l.Links.Link(sw).IsHeard() }) {
		for _, joined := range l.walker.WalkClosed(func(sw grid.SwitchIndex) bool {
			return l.draft.IsClosed(sw) && !l.model.Switches[sw].Remote && !l.model.Switches[sw].IsProtective()
		}, segment).Segments {
			lossTime = max(lossTime, l.Links.LostAfter(joined))
		}
	}
	return telemetry.Lengthen(l.now - lossTime)
}
