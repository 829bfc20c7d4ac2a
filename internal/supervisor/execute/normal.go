package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// reviewFeeder does the work that concerns a live feeder rather than a dead area.
func (l *Leader) reviewFeeder(feeder grid.FeederIndex) {
	l.reviewLoad(feeder)
	if l.draft.Feeder(feeder).ReturnRequested {
		l.returnFeeder(feeder)
	}
}

// RequestReturn asks for feeder to be brought back to its normal configuration,
// as far as the remaining faults and the limits allow, and further as they clear.
func (l *Leader) RequestReturn(feeder grid.FeederIndex) {
	if !l.draft.Feeder(feeder).ReturnRequested {
		l.draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.ReturnRequested = true })
	}
	l.feederTimers.schedule(feeder, l.now)
}

// cancelReturn withdraws the request for the feeder of sw.
func (l *Leader) cancelReturn(sw grid.SwitchIndex) {
	if feeder := l.model.Switches[sw].Feeder; feeder != grid.None && l.draft.Feeder(feeder).ReturnRequested {
		l.draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.ReturnRequested = false })
	}
}

// returnFeeder starts the next break-before-make exchange, working outward from the source.
func (l *Leader) returnFeeder(feeder grid.FeederIndex) {
	switches := l.model.Feeders[feeder].Switches
	isAbnormalOpen := func(sw grid.SwitchIndex) bool { return !l.model.Switches[sw].NormallyOpen && !l.draft.IsClosed(sw) }
	if !slices.ContainsFunc(switches, isAbnormalOpen) {
		l.draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.ReturnRequested = false })
		return
	}
	l.feederTimers.schedule(feeder, l.now+transferInterval)
	if slices.ContainsFunc(switches, l.draft.IsReserved) || l.draft.FeederMode(feeder) > state.Advisory || l.draft.Policy().ClosingStopped {
		return
	}
	isNormallyFed := func(sw grid.SwitchIndex) bool { return !l.model.Switches[sw].NormallyOpen && l.draft.IsClosed(sw) }
	for _, closed := range switches {
		segments := l.model.Switches[closed].Segments
		if !isAbnormalOpen(closed) || l.draft.IsDead(segments[grid.From]) || l.draft.IsDead(segments[grid.To]) {
			continue
		}
		for side, near := range segments {
			if l.model.Segments[near].Source == grid.None && !l.walker.WalkClosed(isNormallyFed, near).IsSupplied() {
				continue
			}
			if l.startReturn(closed, segments[grid.Side(side).Opposite()]) {
				return
			}
		}
	}
}

// startReturn moves segment from the tie that supplies it back onto the switch closed.
func (l *Leader) startReturn(closed grid.SwitchIndex, segment grid.SegmentIndex) bool {
	path := l.walker.FindSupplyPath(l.draft.IsClosed, segment)
	index := slices.IndexFunc(path, func(sw grid.SwitchIndex) bool { return l.model.Switches[sw].NormallyOpen })
	if index < 0 || !l.canTransfer(path[index], closed, statepb.Purpose_PURPOSE_RETURN_TO_NORMAL) {
		return false
	}
	tie := path[index]
	l.startSequence(statepb.Purpose_PURPOSE_RETURN_TO_NORMAL, []plan.Step{{Switch: tie, UnderLoad: true}, {Switch: closed, Close: true}}, nil)
	// The backup may have shed live load to make room.
	for _, side := range l.model.Switches[tie].Segments {
		if backup := l.model.Segments[side].Feeder; backup != grid.None && !l.draft.Feeder(backup).ReturnRequested {
			l.RequestReturn(backup)
		}
	}
	return true
}
