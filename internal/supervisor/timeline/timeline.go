// Package timeline reads the logged events of the switches: when each segment lost and regained its voltage, where
// each switch stood, and which of two such changes provably came first.
//
// It draws no conclusion about faults. What the records do not prove is unknown, so a missing record only widens an
// answer.
package timeline

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/indexmap"
)

// Timeline is one state of the Records. It reads a record when a question first needs it, so it is void once a record
// changes. It is not safe for concurrent use.
type Timeline struct {
	Model    *grid.Model
	Settings Settings
	// Window is the most by which one switch's readings of simultaneous changes differ.
	Window   time.Duration
	records  Records
	switches indexmap.Map[grid.SwitchIndex, *Switch]
	segments indexmap.Map[grid.SegmentIndex, *Segment]
	work     *int
	// walkCount is the number of walks in progress, since the condition of one may start another.
	walkCount int

	switchSlab   slab[Switch]
	segmentSlab  slab[Segment]
	terminalSlab slab[Terminal]
	stampSlab    slab[stamp]
}

// New returns the Timeline of records. It adds to work the number of events and anchors that it reads.
func New(model *grid.Model, settings Settings, records Records, work *int) *Timeline {
	return &Timeline{
		Model:    model,
		Settings: settings,
		Window:   switchio.GetGroupWindow(settings.SenseTime),
		records:  records,
		work:     work,
	}
}

// GetSwitch returns the record of a switch.
func (l *Timeline) GetSwitch(index grid.SwitchIndex) *Switch {
	s := l.switches.Get(index)
	if s == nil {
		s = &l.switchSlab.allocate(1)[0]
		s.SwitchRecord, s.Index, s.Device = l.records.GetSwitchRecord(index), index, &l.Model.Switches[index]
		l.switches.Set(index, s)
		*l.work += 1 + len(s.Events)
	}
	return s
}

// GetTerminal returns the side of sw that touches segment.
func (l *Timeline) GetTerminal(sw grid.SwitchIndex, segment grid.SegmentIndex) Terminal {
	return Terminal{l.GetSwitch(sw), l.Model.Switches[sw].SideOf(segment)}
}

// IsSource reports that segment is the bus of a source.
func (l *Timeline) IsSource(segment grid.SegmentIndex) bool {
	return l.Model.Segments[segment].Source != grid.None
}

// Walk returns start and the segments that the terminals for which conducts holds join to it, in breadth-first order.
// It stops at the bus of a source, and reports whether it reached one. It enters no ordinary lateral.
func (l *Timeline) Walk(start grid.SegmentIndex, conducts func(Terminal) bool) (reached []*Segment, hasSource bool) {
	return l.walkTerminals(start, conducts, func(s *Segment) []Terminal { return s.Terminals })
}

// WalkUntilSource is Walk, but ends at the first source, so reached is whole only without one. After an
// unproved election every tie may be closed, and a whole walk would cover the utility.
func (l *Timeline) WalkUntilSource(
	start grid.SegmentIndex, conducts func(Terminal) bool,
) (reached []*Segment, hasSource bool) {
	isFound := false
	return l.Walk(start, func(t Terminal) bool {
		if isFound || !conducts(t) {
			return false
		}
		isFound = l.IsSource(t.GetFarSegment())
		return true
	})
}

// WalkWithLaterals is Walk for all the switches of each segment.
func (l *Timeline) WalkWithLaterals(start grid.SegmentIndex, conducts func(Terminal) bool) []*Segment {
	reached, _ := l.walkTerminals(start, conducts, l.ListAllTerminals)
	return reached
}

// ListAllTerminals returns the terminals of s, with those at the switches of ordinary laterals.
func (l *Timeline) ListAllTerminals(s *Segment) []Terminal {
	if s.allTerminals == nil {
		s.allTerminals = s.Terminals
		if switches := l.Model.Segments[s.Index].Switches; len(switches) > len(s.Terminals) {
			s.allTerminals = l.listTerminals(s.Index, switches)
		}
	}
	return s.allTerminals
}

func (l *Timeline) walkTerminals(
	start grid.SegmentIndex, conducts func(Terminal) bool, listTerminals func(*Segment) []Terminal,
) (reached []*Segment, hasSource bool) {
	if l.IsSource(start) {
		return nil, true
	}
	const usualLength = 8
	mark := uint64(1) << l.walkCount
	l.walkCount++
	reached = append(make([]*Segment, 0, usualLength), l.GetSegment(start))
	reached[0].walkMarks |= mark
	for next := 0; next < len(reached); next++ {
		for _, t := range listTerminals(reached[next]) {
			*l.work++
			far := t.GetFarSegment()
			switch s := l.segments.Get(far); {
			case s != nil && s.walkMarks&mark != 0 || !conducts(t):
			case l.IsSource(far):
				hasSource = true
			default:
				s = l.GetSegment(far)
				s.walkMarks, reached = s.walkMarks|mark, append(reached, s)
			}
		}
	}
	for _, s := range reached {
		s.walkMarks &^= mark
	}
	l.walkCount--
	return reached, hasSource
}

func (l *Timeline) listTerminals(segment grid.SegmentIndex, switches []grid.SwitchIndex) []Terminal {
	terminals := l.terminalSlab.allocate(len(switches))[:0]
	for _, sw := range switches {
		if l.Model.Switches[sw].Across(segment) != segment {
			terminals = append(terminals, l.GetTerminal(sw, segment))
		}
	}
	return terminals
}

// ContainsSegment reports that one of segments has index.
func ContainsSegment(segments []*Segment, index grid.SegmentIndex) bool {
	return slices.ContainsFunc(segments, func(s *Segment) bool { return s.Index == index })
}

// ListIndexes returns the index of each of segments.
func ListIndexes(segments []*Segment) []grid.SegmentIndex {
	indexes := make([]grid.SegmentIndex, len(segments))
	for i, s := range segments {
		indexes[i] = s.Index
	}
	return indexes
}

// FindPath returns the switches through which a close onto segments, the adjacent one first, may reach target if the
// switch `open` is open.
func (l *Timeline) FindPath(
	segments []grid.SegmentIndex, target grid.SegmentIndex, open grid.SwitchIndex,
) (path []*Switch, isReached bool) {
	parents := map[grid.SegmentIndex]Terminal{}
	reached := l.WalkWithLaterals(segments[0], func(t Terminal) bool {
		conducts := t.Index != open && slices.Contains(segments, t.GetFarSegment()) && t.MayBeClosed()
		if conducts {
			parents[t.GetFarSegment()] = t
		}
		return conducts
	})
	for t, ok := parents[target]; ok; t, ok = parents[t.GetNearSegment()] {
		path = append(path, t.Switch)
	}
	return path, ContainsSegment(reached, target)
}

// HasSwitchAbove reports that isMatch holds for a switch between a segment of an ordinary lateral and its anchor.
func (l *Timeline) HasSwitchAbove(lateral grid.SegmentIndex, isMatch func(*Switch) bool) bool {
	return l.Settings.Laterals.HasSwitchAbove(l.Model, lateral, func(sw grid.SwitchIndex) bool {
		return isMatch(l.GetSwitch(sw))
	})
}

// HasDisturbedSwitchAbove is HasSwitchAbove for an isMatch that is false for an undisturbed switch. It reads only the
// others.
func (l *Timeline) HasDisturbedSwitchAbove(lateral grid.SegmentIndex, isMatch func(*Switch) bool) bool {
	return l.Settings.Laterals.HasSwitchAbove(l.Model, lateral, func(sw grid.SwitchIndex) bool {
		return !l.records.IsUndisturbed(sw) && isMatch(l.GetSwitch(sw))
	})
}

// HasOwnOutage reports that a switch of its lateral may have cut a segment off, at a time that nothing recorded.
func (l *Timeline) HasOwnOutage(lateral grid.SegmentIndex) bool {
	return l.HasDisturbedSwitchAbove(lateral, func(s *Switch) bool { return s.Sighting != nil || s.HasBlown })
}
