package timeline

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/util/planted"
)

// No clock is synchronized. Two readings of one clock are ordered by their difference, and those of two cabinets
// through an anchor of each. Every step allows for the drift. The log clock can stop, so it bounds an elapsed time only
// from below.

// resolution is the most by which a cabinet time is truncated.
const resolution = time.Millisecond

// OverlapMargin is the least time for which the states of two segments must overlap to prove anything about the
// switches between them. It keeps a sensor that is somewhat later than specified from giving such a proof.
const OverlapMargin = 100 * time.Millisecond

// stamp is a reading of the cabinet clock of a switch or, if that is nil, of the log clock.
type stamp struct {
	cabinet *Switch
	time    time.Duration
}

// Moment is an instant that followed each stamp of after, and preceded each of before.
// The zero value may be any instant.
type Moment struct{ after, before []stamp }

// NewLogMoment returns a moment between two log times.
func NewLogMoment(from, until time.Duration) Moment {
	stamps := []stamp{{time: from}, {time: until}}
	return Moment{stamps[:1:1], stamps[1:]}
}

// NewLogInstant returns the moment of a log time.
func NewLogInstant(logTime time.Duration) Moment { return NewLogMoment(logTime, logTime) }

// allocateMoment returns the zero value, with room for stampCount bounds of each kind.
func (l *Timeline) allocateMoment(stampCount int) Moment {
	stamps := l.stampSlab.allocate(2 * stampCount)
	return Moment{stamps[:0:stampCount], stamps[stampCount:stampCount]}
}

// getStampBefore and getStampAfter bound a change that s sensed at the cabinet time sensedAt.
func (l *Timeline) getStampBefore(s *Switch, sensedAt time.Duration) stamp {
	return stamp{s, sensedAt - l.Window}
}

func getStampAfter(s *Switch, sensedAt time.Duration) stamp { return stamp{s, sensedAt + resolution} }

// DateChange returns the moment of a change that s sensed at a cabinet time.
func (l *Timeline) DateChange(s *Switch, sensedAt time.Duration) Moment {
	moment := l.allocateMoment(1)
	return Moment{append(moment.after, l.getStampBefore(s, sensedAt)), append(moment.before, getStampAfter(s, sensedAt))}
}

// DateEvent returns the moment of the change in an event of s.
func (l *Timeline) DateEvent(s *Switch, index int) Moment {
	return l.DateChange(s, s.Events[index].Time)
}

// DateRecordEnd returns the moment of the first change that the record of s may lack. It has no upper bound.
func (l *Timeline) DateRecordEnd(s *Switch) Moment {
	if len(s.Events) == 0 {
		return Moment{}
	}
	return Moment{after: append(l.stampSlab.allocate(1)[:0], l.getStampBefore(s, s.CompleteUntil))}
}

// Intersect returns the moment that has the bounds of both m and other.
func (m Moment) Intersect(other Moment) Moment {
	return Moment{
		append(m.after[:len(m.after):len(m.after)], other.after...),
		append(m.before[:len(m.before):len(m.before)], other.before...),
	}
}

// NewMomentBetween returns a moment that follows first, and precedes last.
func NewMomentBetween(first, last Moment) Moment { return Moment{first.after, last.before} }

// Relate returns moment with its bounds on the clock of `from` carried to that of `to`, another terminal of the same
// segment. A change of voltage that both have sensed relates their clocks more closely than any anchor.
func (l *Timeline) Relate(moment Moment, from, to Terminal) Moment {
	s := l.GetSegment(from.GetNearSegment())
	for phase := s.Phase; phase > s.FirstPhase; phase-- {
		fromIndex, toIndex := from.FindPhaseStart(phase), to.FindPhaseStart(phase)
		if fromIndex < 0 || toIndex < 0 {
			continue
		}
		carry := func(stamps []stamp, sign time.Duration) (carried []stamp) {
			for _, bound := range stamps {
				if elapsed := bound.time - from.Events[fromIndex].Time; bound.cabinet == from.Switch {
					margin := l.Window + fieldlink.GetMaxDrift(elapsed)
					carried = append(carried, stamp{to.Switch, to.Events[toIndex].Time + elapsed + sign*margin})
				}
			}
			return carried
		}
		return moment.Intersect(Moment{carry(moment.after, -1), carry(moment.before, 1)})
	}
	return moment
}

// IsBefore reports that a provably is not later than b.
func (l *Timeline) IsBefore(a, b Moment) bool { return l.IsBeforeBy(a, b, 0) }

// IsBeforeBy reports that b provably follows a by at least minDelay, which may be negative.
func (l *Timeline) IsBeforeBy(a, b Moment, minDelay time.Duration) bool {
	if planted.IsActive(planted.OrderGuessed) {
		return !l.hasMinDelay(b, a, -minDelay)
	}
	return l.hasMinDelay(a, b, minDelay)
}

// AreApart reports that two moments provably differ by more than margin.
func (l *Timeline) AreApart(a, b Moment, margin time.Duration) bool {
	return l.IsBeforeBy(a, b, margin+resolution) || l.IsBeforeBy(b, a, margin+resolution)
}

// IsCompleteBeyond reports that the record of s holds every change up to moment.
func (l *Timeline) IsCompleteBeyond(s *Switch, moment Moment) bool {
	return l.IsBefore(moment, l.DateRecordEnd(s))
}

// IsRecordedAround reports that the last gap-free run of the events of s begins before moment, and ends after it.
func (l *Timeline) IsRecordedAround(s *Switch, moment Moment) bool {
	if !l.IsCompleteBeyond(s, moment) {
		return false
	}
	first, _, _ := s.FindRun(len(s.Events) - 1)
	return l.IsBefore(l.DateEvent(s, first), moment)
}

// BoundAge returns the most real time that has passed since moment, or false if nothing bounds it.
func (l *Timeline) BoundAge(moment Moment) (age time.Duration, isBounded bool) {
	for _, from := range moment.after {
		if s := from.cabinet; s != nil && s.HasAge {
			if bound := s.Age - boundElapsed(s.CompleteUntil, from.time); !isBounded || bound < age {
				age, isBounded = bound, true
			}
		}
	}
	return age, isBounded
}

func (l *Timeline) hasMinDelay(a, b Moment, minDelay time.Duration) bool {
	for _, from := range a.before {
		for _, to := range b.after {
			if l.areStampsApart(from, to, minDelay) {
				return true
			}
		}
	}
	return false
}

// boundElapsed returns the least real time between two readings of one clock. It is negative if `to` is the earlier.
func boundElapsed(from, to time.Duration) time.Duration {
	return to - from - fieldlink.GetMaxDrift(to-from)
}

func (l *Timeline) areStampsApart(from, to stamp, minDelay time.Duration) bool {
	if from.cabinet == to.cabinet && from.cabinet != nil {
		return boundElapsed(from.time, to.time) >= minDelay
	}
	var buffers [2][8]Anchor
	departures := l.appendAnchors(buffers[1][:0], to, false)
	for _, arrival := range l.appendAnchors(buffers[0][:0], from, true) {
		*l.work += len(departures)
		for _, departure := range departures {
			delay := boundElapsed(from.time, arrival.CabinetTime) + boundElapsed(arrival.LogTime, departure.LogTime) +
				boundElapsed(departure.CabinetTime, to.time)
			if arrival.LogTime <= departure.LogTime && delay >= minDelay {
				return true
			}
		}
	}
	return false
}

// appendAnchors appends those of the clock of s whose IsArrival is isArrival. A log time is its own anchor.
func (l *Timeline) appendAnchors(anchors []Anchor, s stamp, isArrival bool) []Anchor {
	if s.cabinet == nil {
		return append(anchors, Anchor{s.time, s.time, isArrival})
	}
	if s.cabinet.HasAge && !isArrival {
		anchors = append(anchors, Anchor{LogTime: l.Settings.Now - s.cabinet.Age, CabinetTime: s.cabinet.CompleteUntil})
	}
	for _, list := range [...][]Anchor{s.cabinet.Anchors, s.cabinet.StatusAnchors[:s.cabinet.StatusAnchorCount]} {
		for _, anchor := range list {
			if anchor.IsArrival == isArrival {
				anchors = append(anchors, anchor)
			}
		}
	}
	return anchors
}
