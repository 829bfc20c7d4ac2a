// Package position tells where a switch may stand when its own record does not, and what the voltages around a silent
// one prove.
package position

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// Inference is what other switches prove about one that cannot report.
type Inference struct {
	// Position is Unknown if they prove no change of what is known.
	Position Set
	// IsOnlySupply means, for a switch proved closed, that no close by hand elsewhere could explain the supply instead.
	IsOnlySupply bool
	// HasStayedOpen is that of timeline.Sighting.
	HasStayedOpen bool
	// IsByPassage means that the proof is fault current which only this switch can have cleared.
	IsByPassage bool
	// IsAfterCommand means that the outage which proves the switch open began after its unanswered open had expired.
	IsAfterCommand bool
	// Sensors lists the switches in contact whose next status may give the proof.
	Sensors []grid.SwitchIndex
}

// Infer returns what the other switches of its two segments prove about a silent controller's switch. Each proof rests
// on measured voltages: no source counts as live, and no other switch as unmoved.
func Infer(l *timeline.Timeline, sw grid.SwitchIndex) Inference {
	s := l.GetSwitch(sw)
	from, to := timeline.Terminal{Switch: s, Side: grid.From}, timeline.Terminal{Switch: s, Side: grid.To}
	switch {
	case from.GetNearSegment() == to.GetNearSegment() || !s.Device.Remote:
		return Inference{Position: Unknown}
	case s.IsCloseInDoubt() && !s.IsKnownClosed() && !mayHaveEnergized(l, from) && !mayHaveEnergized(l, to):
		return Inference{Position: Open, HasStayedOpen: s.Sighting == nil || s.Sighting.HasStayedOpen}
	}
	if s.MayBeClosed() {
		for _, t := range [...]timeline.Terminal{from, to} {
			if isDeadBesideLive(l, t) {
				return Inference{Position: Open, IsAfterCommand: hasSupplyOutlastedOpen(l, t)}
			}
		}
	}
	if hasOnlyTrip(l, s) {
		return Inference{Position: Open, IsByPassage: true}
	}
	if !s.IsKnownClosed() {
		for _, t := range [...]timeline.Terminal{from, to} {
			if isSupply, isOnlySupply := checkSupply(l, t); isSupply && (s.IsCloseInDoubt() || isOnlySupply) {
				return Inference{Position: Closed, IsOnlySupply: isOnlySupply}
			}
		}
	}
	return Inference{Position: Unknown, Sensors: listSensors(l, from, to)}
}

// listSensors returns the switches in contact around the segments of two terminals of one switch, if its close is in
// doubt or if they last showed different voltages.
func listSensors(l *timeline.Timeline, from, to timeline.Terminal) (sensors []grid.SwitchIndex) {
	var voltages [2][2]bool
	for _, t := range [...]timeline.Terminal{from, to} {
		for _, other := range l.GetSegment(t.GetNearSegment()).Terminals {
			if !other.IsSilent && len(other.Events) > 0 {
				sensors, voltages[t.Side][other.GetLastPhase()&1] = append(sensors, other.Index), true
			}
		}
	}
	haveDiffered := voltages[0][0] && voltages[1][1] || voltages[0][1] && voltages[1][0]
	if !from.IsCloseInDoubt() && (!haveDiffered || !from.IsKnownClosed()) {
		return nil
	}
	return sensors
}

// span is a time during which a segment had one voltage.
type span struct{ start, end timeline.Moment }

// listSpans returns the present supply of segment, or else its present outage, by each record that shows it. A new
// cabinet may give a later supply or outage the number of an earlier one, so no span joins two records.
func listSpans(l *timeline.Timeline, segment grid.SegmentIndex, isPhase func(int) bool) (spans []span) {
	s := l.GetSegment(segment)
	for _, t := range s.Terminals { // Each breaker of a source has its own phase numbers.
		if phase := t.GetLastPhase(); len(t.Events) > 0 && (phase == s.Phase || l.IsSource(segment)) && isPhase(phase&1) {
			spans = append(spans, span{l.DatePhaseAt(t, phase), l.DateRecordEnd(t.Switch)})
		}
	}
	return spans
}

// isDeadBesideLive reports that the segment of t was dead while the far one was live, after the switch's last close.
func isDeadBesideLive(l *timeline.Timeline, t timeline.Terminal) bool {
	if l.IsSource(t.GetFarSegment()) && !timeline.IsDeadPhase(l.GetSegment(t.GetNearSegment()).Phase) {
		return false // This saves reading the other breakers.
	}
	margin := timeline.OverlapMargin
	if t.Device.LatchedFlags { // Until its trip, a bolted fault shows as no voltage behind a closed switch.
		margin = max(margin, l.Settings.MaxTripTime)
	}
	return slices.ContainsFunc(listSpans(l, t.GetNearSegment(), timeline.IsDeadPhase), func(dead span) bool {
		return slices.ContainsFunc(listSpans(l, t.GetFarSegment(), timeline.IsLivePhase), func(live span) bool {
			return l.IsBeforeBy(dead.start, live.end, margin) &&
				(!t.Device.LatchedFlags || l.IsBeforeBy(live.start, live.end, margin)) &&
				l.IsBeforeBy(live.start, dead.end, timeline.OverlapMargin) &&
				!l.MayHaveClosedSince(t.Switch, dead.end) && !l.MayHaveClosedSince(t.Switch, live.end)
		})
	})
}

// hasSupplyOutlastedOpen reports that the segment of t had one supply from the release of an open under load until
// after its expiry.
func hasSupplyOutlastedOpen(l *timeline.Timeline, t timeline.Terminal) bool {
	s := l.GetSegment(t.GetNearSegment())
	return t.Command != nil && t.Command.CanInterrupt && s.Phase != timeline.Unmeasured &&
		l.IsBefore(l.DatePhase(s, s.Phase-1), timeline.NewLogInstant(t.Command.ReleasedAt)) &&
		l.IsBefore(timeline.NewLogInstant(t.Command.SettledAt), l.DatePhase(s, s.Phase))
}

// mayHaveEnergized reports whether the close in doubt of the switch of t may have happened with t as its dead side.
func mayHaveEnergized(l *timeline.Timeline, t timeline.Terminal) bool {
	supply := t.GetOpposite()
	if len(t.Events) == 0 || t.Command.MayCloseByHand ||
		t.Command.CanCloseDead && !hasStayedLive(l, t) && !hasStayedLive(l, supply) {
		return true
	}
	isTarget := t.Command.Target == grid.None || t.Command.Target == t.GetNearSegment()
	hadNoSupply := timeline.IsDeadPhase(supply.GetLastPhase()) && !mayHaveReturned(l, supply)
	// A close with a start interlock completes even if its supply ends first, so it may leave no trace at t.
	mayCompleteDead := t.Device.Interlock == grid.InterlockStart && !hasStayedLive(l, supply)
	if mayCompleteDead && hadNoSupply {
		hadNoSupply = l.IsBefore(
			l.DatePhaseAt(supply, supply.GetLastPhase()),
			timeline.NewLogInstant(t.Command.ReleasedAt),
		)
	}
	// Nor does a close onto a bolted fault, which collapses the voltage until the switch itself has tripped.
	mayHaveTripped := t.Device.LatchedFlags && t.Device.IsProtective()
	return isTarget && !l.IsSource(t.GetNearSegment()) && !hadNoSupply &&
		(mayCompleteDead || mayHaveTripped || mayHaveReturned(l, t))
}

// hasStayedLive reports that the segment of t has had supply from the end of the record of t until the expiry of its
// command, which rules out a dead close.
func hasStayedLive(l *timeline.Timeline, t timeline.Terminal) bool {
	s := l.GetSegment(t.GetNearSegment())
	return l.IsSource(s.Index) || timeline.IsLivePhase(s.Phase) && t.GetLastPhase() == s.Phase &&
		l.IsKnownBeyond(s, timeline.NewLogInstant(t.Command.SettledAt))
}

// mayHaveReturned reports whether voltage may have returned to t after the end of its record, while its switch could
// still close.
func mayHaveReturned(l *timeline.Timeline, t timeline.Terminal) bool {
	index := t.FindPhaseStart(t.GetLastPhase())
	if index >= 0 && t.Events[index].Live[t.Side] && t.CompleteUntil-t.Events[index].Time <= l.Window+time.Millisecond {
		return true // The switch may have sensed the voltage before its own move.
	}
	s, nextSupply := l.GetSegment(t.GetNearSegment()), t.GetLastPhase()|1+1
	return s.Phase == timeline.Unmeasured || l.MayHaveClosedSince(t.Switch, l.DatePhase(s, nextSupply)) ||
		hasOnlyNewSensors(l, t)
}

// hasOnlyNewSensors reports that each other record of the segment of t is that of a cabinet which may have started
// after the release of the command of t. Such a cabinet takes the number of the logged outage, whatever it has missed.
func hasOnlyNewSensors(l *timeline.Timeline, t timeline.Terminal) (hasNewSensor bool) {
	if l.IsSource(t.GetNearSegment()) {
		return false
	}
	releasedAt := timeline.NewLogInstant(t.Command.ReleasedAt)
	for _, other := range l.GetSegment(t.GetNearSegment()).Terminals {
		if other.Switch == t.Switch || len(other.Events) == 0 ||
			other.IsSilent && !l.IsCompleteBeyond(other.Switch, releasedAt) {
			continue
		}
		if other.Events[0].Sequence != 0 || other.GetPhase(0) < t.GetLastPhase() ||
			l.IsBefore(l.DateEvent(other.Switch, 0), releasedAt) {
			return false
		}
		hasNewSensor = true
	}
	return hasNewSensor
}

// checkSupply reports whether the side of t, which no other switch is known to supply, has been measured live after
// the switch could last have closed by a command. isOnlySupply tells that every other switch around that side has
// since shown itself open, or leads to a dead segment.
func checkSupply(l *timeline.Timeline, t timeline.Terminal) (isSupply, isOnlySupply bool) {
	conducts := func(other timeline.Terminal) bool { return other.Switch != t.Switch && other.MayBeClosed() }
	island, hasSource := l.WalkUntilSource(t.GetNearSegment(), conducts)
	if hasSource {
		return false, false
	}
	for _, live := range island {
		if !timeline.IsLivePhase(live.Phase) {
			continue
		}
		supply := span{l.DatePhase(live, live.Phase), l.DatePhase(live, live.Phase+1)}
		if l.MayHaveClosedSince(t.Switch, supply.end) ||
			!l.IsBeforeBy(supply.start, supply.end, l.Settings.MaxTripTime) {
			continue
		}
		if isEnclosed, isOnly := checkEnclosure(l, island, t.Switch, supply); isEnclosed {
			_, hasSource := l.WalkUntilSource(t.GetFarSegment(), conducts)
			return hasSource, isOnly
		}
	}
	return false, false
}

// checkEnclosure reports whether every open switch around island was open at some time of supply, as far as it can
// report. isOnly tells that, apart from s, none that cannot report leads to a segment that may be live.
func checkEnclosure(
	l *timeline.Timeline, island []*timeline.Segment, s *timeline.Switch, supply span,
) (isEnclosed, isOnly bool) {
	isOnly = true
	for _, member := range island {
		for _, t := range member.Terminals {
			switch {
			case timeline.ContainsSegment(island, t.GetFarSegment()):
			case !isUnmovedSince(l, t.Switch, supply.end):
				return false, false
			case t.Switch == s || l.IsCompleteBeyond(t.Switch, supply.start) ||
				timeline.IsDeadPhase(l.GetSegment(t.GetFarSegment()).Phase):
			case !t.IsSilent:
				return false, false
			default:
				isOnly = false
			}
		}
	}
	return true, isOnly
}

// isUnmovedSince reports that no move of s after moment is known, and that its record reaches back to then.
func isUnmovedSince(l *timeline.Timeline, s *timeline.Switch, moment timeline.Moment) bool {
	if s.Sighting != nil {
		return l.IsBefore(timeline.NewLogInstant(s.Sighting.LogTime), moment)
	}
	for index := range slices.Backward(s.Events) {
		if s.StartsRun(index) || s.IsMove(index) {
			return l.IsBefore(l.DateEvent(s, index), moment)
		}
	}
	return s.SightingDroppedAt == 0 || l.IsBefore(timeline.NewLogInstant(s.SightingDroppedAt), moment)
}
