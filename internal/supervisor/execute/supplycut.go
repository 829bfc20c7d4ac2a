package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// Fault current enters a segment where its supply does. If reporting switches lead from a
// segment to the one that cut its supply, none entered through a silent switch beside it.

// traceSupplyCuts notes the segments of area for which that holds. The note outlasts the next move of those switches.
func (l *Leader) traceSupplyCuts(area []grid.SegmentIndex) {
	traced := slices.DeleteFunc(slices.Clone(area), func(segment grid.SegmentIndex) bool {
		return !l.reviews[segment].isSupplyTraced &&
			!slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool { return l.hasCutSupply(sw, segment) })
	})
	for _, segment := range l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return l.draft.IsDead(far) && l.wasClosedAtLoss(sw, far)
	}, traced...).Segments {
		l.reviews[segment].isSupplyTraced = true
	}
}

// traceInterruptions notes the segments of area whose supply was cut by a command or by hand. Passage there
// is a false flag, unless it came with a sag: a fault may have begun just before the switch opened.
func (l *Leader) traceInterruptions(area []grid.SegmentIndex) {
	interrupted := slices.DeleteFunc(slices.Clone(area), func(segment grid.SegmentIndex) bool {
		return !l.reviews[segment].isInterrupted && !slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			pending := l.draft.Switch(sw).Pending
			return pending != nil && !pending.Close && !pending.OnlyIfDead || l.hasCutSupply(sw, segment) && !l.Links.Link(sw).Has(fieldpb.Flag_FLAG_TRIPPED)
		})
	})
	for _, segment := range l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return l.draft.IsDead(far) && (l.draft.IsClosed(sw) || l.wasClosedAtLoss(sw, far))
	}, interrupted...).Segments {
		l.reviews[segment].isInterrupted = true
	}
}

// wasClosedAtLoss reports that both sides of sw lost voltage together at the present loss of supply
// of segment, and that it has not been open since before. One trip can cut both sides of an open tie.
func (l *Leader) wasClosedAtLoss(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	link := l.Links.Link(sw)
	terminal, isReported := l.getDeadTerminal(sw, segment)
	hasMovedSince := link.Status.MovedMs != 0 && telemetry.FromMilliseconds(link.Status.MovedMs) <= terminal.DeadFor+l.getIntervalError()
	return isReported && link.HasLostBothSides() && (link.Has(fieldpb.Flag_FLAG_CLOSED) || hasMovedSince)
}

// hasCutSupply reports that sw opened as segment lost voltage, and that its other side did not.
func (l *Leader) hasCutSupply(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	link := l.Links.Link(sw)
	terminal, isReported := l.getDeadTerminal(sw, segment)
	return isReported && !link.Has(fieldpb.Flag_FLAG_CLOSED) && link.Status.MovedMs != 0 && !link.HasLostBothSides() &&
		(telemetry.FromMilliseconds(link.Status.MovedMs)-terminal.DeadFor).Abs() <= l.getIntervalError()
}
