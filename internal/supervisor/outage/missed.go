package outage

import (
	"slices"

	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// The record of a silent switch stays live in an outage. So a loss of voltage passes through each switch that has not
// reported it, to every segment whose records end before it.

// loss is a loss of voltage that a switch has reported, or that a sighted open implies.
type loss struct {
	moment timeline.Moment
	// isSettled means that a lasting supply has followed it where it was reported.
	isSettled bool
}

func (v *View) findMissedLosses(section []*member) {
	for _, m := range section {
		for _, t := range m.Terminals {
			if far := v.members.Get(t.GetFarSegment()); far != nil && !timeline.IsDeadPhase(far.Phase) {
				v.passLosses(m, t, far)
			}
		}
	}
	for _, m := range section {
		if cut := v.findSightedCut(m); cut != nil {
			v.addMissedLoss(m, cut)
		}
	}
}

// passLosses passes to far the losses of m of which t cannot tell whether they reached its other side.
func (v *View) passLosses(m *member, t timeline.Terminal, far *member) {
	l := v.timeline
	for phase := range m.IterateOutages {
		if phase < t.GetLastPhase() {
			continue
		}
		reported, isReported := l.ReadLoss(t, phase)
		if reported.IsFinal || reported.FarPhase != 0 || reported.OpenIndex != 0 || !l.MayHaveJoined(t.Switch) ||
			!isReported && t.GetLastPhase() == phase {
			continue
		}
		passed := &loss{l.DatePhase(m.Segment, phase), phase < l.FindLastingSupply(m.Segment)}
		if (t.IsSilent || !passed.isSettled) && (reported.WasClosed || v.mayConduct(t, passed)) &&
			!l.IsKnownBeyond(far.Segment, passed.moment) {
			v.addMissedLoss(far, passed)
		}
	}
}

func (v *View) mayConduct(t timeline.Terminal, passed *loss) bool {
	if t.Sighting == nil && t.Command == nil && !v.timeline.HasJustMoved(t.Switch) {
		return t.IsLastClosed()
	}
	return position.MayBeClosedAt(v.timeline, t.Switch, passed.moment)
}

// addMissedLoss adds missed to m, and to the segments beyond it whose records end before it too.
func (v *View) addMissedLoss(m *member, missed *loss) {
	m.missed = append(m.missed, missed)
	for _, t := range m.Terminals {
		far := v.members.Get(t.GetFarSegment())
		if far != nil && !timeline.IsDeadPhase(far.Phase) && !slices.Contains(far.missed, missed) &&
			v.timeline.MayHaveJoined(t.Switch) && v.mayConduct(t, missed) &&
			!v.timeline.IsKnownBeyond(far.Segment, missed.moment) {
			v.addMissedLoss(far, missed)
		}
	}
}

// findSightedCut returns the loss that a sighted open beside m implies, if m has no other supply and no other loss
// explains that.
func (v *View) findSightedCut(m *member) *loss {
	l := v.timeline
	if timeline.IsDeadPhase(m.Phase) ||
		slices.ContainsFunc(m.missed, func(other *loss) bool { return !other.isSettled }) {
		return nil
	}
	for _, t := range m.Terminals {
		if t.Sighting == nil || t.Sighting.IsClosed {
			continue
		}
		sightedAt := timeline.NewLogInstant(t.Sighting.LogTime)
		if l.IsKnownBeyond(m.Segment, sightedAt) {
			continue
		}
		if _, hasSource := l.WalkUntilSource(m.Index, timeline.Terminal.MayBeClosed); !hasSource {
			return &loss{moment: timeline.NewMomentBetween(l.DateRecordEnd(t.Switch), sightedAt)}
		}
	}
	return nil
}
