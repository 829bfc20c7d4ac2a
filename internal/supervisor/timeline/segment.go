package timeline

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// The voltage history of a segment is a sequence of phases: outage n is phase 2n-1, and the supply that follows it is
// phase 2n. The switches around a segment use the same numbers, so "the same outage" needs no clock. Those around the
// bus of a source do not.

// Unmeasured is the phase of a terminal or a segment with no record.
const Unmeasured = -1

// IsLivePhase is false for Unmeasured.
func IsLivePhase(phase int) bool { return phase%2 == 0 }

// IsDeadPhase is false for Unmeasured.
func IsDeadPhase(phase int) bool { return phase%2 == 1 }

// Terminal is one side of a switch.
type Terminal struct {
	*Switch
	Side grid.Side
}

// GetNearSegment returns the segment that the terminal touches.
func (t Terminal) GetNearSegment() grid.SegmentIndex { return t.Device.Segments[t.Side] }

// GetFarSegment returns the segment on the other side of the switch.
func (t Terminal) GetFarSegment() grid.SegmentIndex { return t.Device.Segments[t.Side.Opposite()] }

// GetOpposite returns the other side of the switch.
func (t Terminal) GetOpposite() Terminal { return Terminal{t.Switch, t.Side.Opposite()} }

// GetPhase returns the phase that an event shows on the terminal's side.
func (t Terminal) GetPhase(index int) int {
	event := &t.Events[index]
	if event.Live[t.Side] {
		return 2 * int(event.LossCounts[t.Side])
	}
	return 2*int(event.LossCounts[t.Side]) - 1
}

// GetLastPhase returns the latest phase that the terminal has recorded, or Unmeasured.
func (t Terminal) GetLastPhase() int {
	if len(t.Events) == 0 {
		return Unmeasured
	}
	return t.GetPhase(len(t.Events) - 1)
}

// FindPhaseStart returns the index of the event in which the terminal sensed the start of a phase, or -1.
func (t Terminal) FindPhaseStart(phase int) int {
	for index := 1; index < len(t.Events); index++ {
		if t.GetPhase(index) == phase && t.GetPhase(index-1) != phase && !t.StartsRun(index) {
			return index
		}
	}
	return -1
}

// IsEntry reports fault current in an event that was directed into the terminal's segment.
func (t Terminal) IsEntry(index int) bool {
	inward := [...]switchio.Direction{grid.From: switchio.Reverse, grid.To: switchio.Forward}[t.Side]
	return t.IsPassage(index) && t.Events[index].Passage == inward
}

// HasOutlastedEvent reports that t stayed closed and live after an event for longer than it takes to sense a change.
// A switch can sense the current of its own close before that close.
func (l *Timeline) HasOutlastedEvent(t Terminal, index int) bool {
	first, end, completeUntil := t.FindRun(index)
	sensedAt := t.Events[index].Time
	isSupplied := func(event switchio.Event) bool { return event.Closed && event.Live[t.Side] }
	for end > index && t.Events[end-1].Time > sensedAt+l.Window {
		end--
	}
	supplied := slices.IndexFunc(t.Events[index:end], isSupplied)
	if completeUntil <= sensedAt+l.Window || supplied < 0 {
		return false
	}
	for earlier := index; supplied > 0 && earlier > first && t.Events[earlier].Time >= sensedAt-l.Window; earlier-- {
		if isSupplied(t.Events[earlier-1]) {
			return false // That supply has ended with the event.
		}
	}
	return !slices.ContainsFunc(t.Events[index+supplied:end],
		func(later switchio.Event) bool { return !isSupplied(later) })
}

// DatePhaseAt returns the moment at which a phase began, by the record of t alone.
func (l *Timeline) DatePhaseAt(t Terminal, phase int) Moment {
	return l.narrowToPhase(l.allocateMoment(1), t, phase)
}

// narrowToPhase appends to moment the bounds of DatePhaseAt, at most one of each kind.
func (l *Timeline) narrowToPhase(moment Moment, t Terminal, phase int) Moment {
	*l.work += len(t.Events)
	index := 0
	for index < len(t.Events) && t.GetPhase(index) < phase {
		index++
	}
	switch {
	case len(t.Events) == 0:
		return moment
	case index == len(t.Events):
		return Moment{append(moment.after, l.getStampBefore(t.Switch, t.CompleteUntil)), moment.before}
	case index == 0:
	case t.StartsRun(index):
		moment.after = append(moment.after, l.getStampBefore(t.Switch, t.Events[index-1].Time))
	default:
		moment.after = append(moment.after, l.getStampBefore(t.Switch, t.Events[index].Time))
	}
	return Moment{moment.after, append(moment.before, getStampAfter(t.Switch, t.Events[index].Time))}
}

// Segment is what the switches around one segment have recorded.
type Segment struct {
	Index grid.SegmentIndex
	// Terminals omits the switches of ordinary laterals.
	Terminals []Terminal
	// FirstPhase and Phase are the earliest and the latest that a terminal has recorded, or Unmeasured.
	FirstPhase, Phase int
	// allTerminals caches the result of ListAllTerminals.
	allTerminals []Terminal
	// walkMarks has one bit for each walk in progress that has reached the segment.
	walkMarks uint64
}

// maxPhaseCount bounds the history of one segment, whatever loss count a switch reports.
const maxPhaseCount = 256

// GetSegment returns the record of a segment. The bus of a source has terminals, and is Unmeasured.
func (l *Timeline) GetSegment(index grid.SegmentIndex) *Segment {
	s := l.segments.Get(index)
	if s != nil {
		return s
	}
	terminals := l.listTerminals(index, l.Settings.Laterals.ListOuterSwitches(l.Model, index))
	s = &l.segmentSlab.allocate(1)[0]
	*s = Segment{Index: index, Terminals: terminals, FirstPhase: Unmeasured, Phase: Unmeasured}
	for _, t := range terminals {
		if len(t.Events) == 0 || l.IsSource(index) {
			continue
		}
		if s.FirstPhase == Unmeasured || t.GetPhase(0) < s.FirstPhase {
			s.FirstPhase = t.GetPhase(0)
		}
		s.Phase = max(s.Phase, t.GetLastPhase())
	}
	s.FirstPhase = max(s.FirstPhase, s.Phase-maxPhaseCount)
	l.segments.Set(index, s)
	return s
}

// HasSensor reports that one of the segment's switches is in contact.
func (s *Segment) HasSensor() bool {
	return slices.ContainsFunc(s.Terminals, func(t Terminal) bool { return !t.IsSilent && !t.MayBeSilent })
}

// MayHaveSensor reports that one of the segment's switches has not been found silent.
func (s *Segment) MayHaveSensor() bool {
	return slices.ContainsFunc(s.Terminals, func(t Terminal) bool { return !t.IsSilent })
}

// DatePhase returns the moment at which a phase of s began. The phase after the latest begins, if ever, after the end
// of every record.
func (l *Timeline) DatePhase(s *Segment, phase int) Moment {
	moment := l.allocateMoment(len(s.Terminals))
	for _, t := range s.Terminals {
		moment = l.narrowToPhase(moment, t, phase)
	}
	return moment
}

// IsKnownBeyond reports that every change of the voltage of s up to moment has been recorded.
func (l *Timeline) IsKnownBeyond(s *Segment, moment Moment) bool {
	return s.Phase != Unmeasured && l.IsBefore(moment, l.DatePhase(s, s.Phase+1))
}

// WasLiveAt reports that one record shows one supply of s from before moment until after it. A new cabinet may give a
// later supply the number of an earlier one.
func (l *Timeline) WasLiveAt(s *Segment, moment Moment) bool {
	return slices.ContainsFunc(s.Terminals, func(t Terminal) bool {
		for phase := t.GetLastPhase() &^ 1; len(t.Events) > 0 && phase >= t.GetPhase(0); phase -= 2 {
			if l.IsBefore(l.DatePhaseAt(t, phase), moment) {
				return l.IsBefore(moment, l.DatePhaseAt(t, phase+1))
			}
		}
		return false
	})
}

// FindLastingSupply returns the latest phase in which a terminal of s was live for longer than a trip takes, or
// Unmeasured.
func (l *Timeline) FindLastingSupply(s *Segment) int {
	phase := Unmeasured
	for _, t := range s.Terminals {
		phase = max(phase, t.findLastingSupply(&l.Settings))
	}
	return phase
}

// IsSettled reports that a lasting supply has followed each outage that the switches of s have recorded.
func (l *Timeline) IsSettled(s *Segment) bool {
	return s.FirstPhase == s.Phase && !IsDeadPhase(s.Phase) || l.FindLastingSupply(s) == s.Phase
}

func (t Terminal) findLastingSupply(settings *Settings) int {
	until := t.CompleteUntil
	for index := len(t.Events) - 1; index >= 0; index-- {
		phase := t.GetPhase(index)
		if IsLivePhase(phase) &&
			switchio.HasOutlastedTrip(until-t.Events[index].Time, settings.MaxTripTime, settings.SenseTime) {
			return phase
		}
		if index > 0 && t.GetPhase(index-1) != phase {
			if until = t.Events[index].Time; t.StartsRun(index) {
				until = t.Events[index-1].Time
			}
		}
	}
	return Unmeasured
}

// WasSuppliedAfter reports that a switch sensed the last supply of a dead segment, and that it ended after logTime.
func (l *Timeline) WasSuppliedAfter(segment grid.SegmentIndex, logTime time.Duration) bool {
	s := l.GetSegment(segment)
	return IsDeadPhase(s.Phase) && slices.ContainsFunc(s.Terminals, func(t Terminal) bool {
		supplied, lost := t.FindPhaseStart(s.Phase-1), t.FindPhaseStart(s.Phase)
		return lost >= 0 && supplied >= 0 && !t.isAssumedSupply(supplied, lost) &&
			l.IsBefore(NewLogInstant(logTime), l.DateEvent(t.Switch, lost))
	})
}

// isAssumedSupply reports that the supply between two events may never have come. An adapter records one with no
// duration for each close that shows no voltage, although its other side may have been lost just before.
func (t Terminal) isAssumedSupply(supplied, lost int) bool {
	at := t.Events[lost].Time
	if !t.Device.LatchedFlags || t.Events[supplied].Time != at {
		return false
	}
	hasClose := false
	for index, event := range t.Events {
		if event.Time == at && event.Passage != switchio.NoPassage {
			return false
		}
		hasClose = hasClose || event.Time == at && event.Closed && t.IsMove(index)
	}
	return hasClose
}

// WasLostBefore reports that the present outage of a dead segment provably began before logTime.
func (l *Timeline) WasLostBefore(segment grid.SegmentIndex, logTime time.Duration) bool {
	s := l.GetSegment(segment)
	return IsDeadPhase(s.Phase) && l.IsBefore(l.DatePhase(s, s.Phase), NewLogInstant(logTime))
}

// IterateOutages yields the dead phases of s from FirstPhase, in order.
func (s *Segment) IterateOutages(yield func(phase int) bool) {
	for phase := max(s.FirstPhase, 1) | 1; phase <= s.Phase && yield(phase); {
		phase += 2
	}
}
