// Package estimate derives, from the logged events of the switches, what may be energized.
//
// It answers three questions about every history that agrees with the records: may a fault
// in a segment have been shown, may it have been located, and may a close repeat a failed
// line test? It reads a conclusion only where the events behind it have been dropped. Whatever the records do not prove is
// unknown, so a missing record only widens the estimate.
package estimate

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/eventorder"
	"fenmark.example/fenmark/internal/supervisor/lateral"
	"fenmark.example/fenmark/internal/supervisor/linetest"
	"fenmark.example/fenmark/internal/supervisor/outage"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// Estimate holds the conclusions from one state of the Records. It reads only the records that a question
// needs, and remembers the answers, so it is void once a record changes. It is not safe for concurrent use.
type Estimate struct {
	memory   *Memory
	model    *grid.Model
	settings Settings
	records  Records
	switches map[grid.SwitchIndex]*switchState
	segments map[grid.SegmentIndex]*segmentState
	*linetest.Sets
	*outage.View
	lateral.Examiner
	// Timeline holds the same records.
	Timeline *timeline.Timeline
	// hasBadIndicator means that a switch with that mark has been read. unmarked is then the estimate that ignores the marks, once it is needed.
	hasBadIndicator, ignoresMarks bool
	unmarked                      *Estimate
	clockState
}

// timeResolution is the most by which a cabinet time is truncated.
const timeResolution = time.Millisecond

type switchState struct {
	SwitchRecord
	index  grid.SwitchIndex
	device *grid.Switch
	// clock is 0 until the timeline has the switch's anchors.
	clock eventorder.ClockID
	// isExpanded means that the timeline has the phases of each of its segments that has been read.
	isExpanded bool
}

// terminal is one side of a switch.
type terminal struct {
	*switchState
	side grid.Side
}

func (t terminal) getFarSegment() grid.SegmentIndex { return t.device.Segments[t.side.Opposite()] }

// segmentState is the voltage history of one segment. Its phases are numbered: outage n is
// phase 2n-1, and the supply that follows it is phase 2n.
type segmentState struct {
	mark  visitMark
	index grid.SegmentIndex
	// terminals omits the switches of ordinary laterals. lateralTerminals caches listLateralTerminals.
	terminals, lateralTerminals []terminal
	// firstPhase and phase are the earliest and the latest that a terminal has recorded, or unmeasured.
	firstPhase, phase int
	// provedPhase is the latest supply that outlasted a trip, or unmeasured.
	provedPhase int
	// testedPhase is the result of findTestedPhase.
	testedPhase int
	// losses holds the observed losses of voltage in order, then the inherited ones.
	losses []*loss
	// phaseStarts holds the start of each phase from firstPhase to phase+1, once the timeline has them.
	phaseStarts []eventorder.Stamp
	// section lists the segments that may be joined to this one, once their losses have been matched.
	section []*segmentState
	// handCloses lists the switches of section with which a person may have closed a loop.
	handCloses []*switchState
}

// unmeasured is the phase of a segment for which no switch has a record.
const unmeasured = -1

func (e *Estimate) isSource(segment grid.SegmentIndex) bool {
	return e.model.Segments[segment].Source != grid.None
}

func (e *Estimate) getSwitch(index grid.SwitchIndex) *switchState {
	s := e.switches[index]
	if s == nil {
		s = e.memory.switches.NewValue()
		s.SwitchRecord, s.index, s.device = e.records.GetSwitchRecord(index), index, &e.model.Switches[index]
		s.HasBadIndicator = s.HasBadIndicator && !e.ignoresMarks
		e.switches[index], e.hasBadIndicator = s, e.hasBadIndicator || s.HasBadIndicator
	}
	return s
}

// getSegment returns what the boundary switches of a segment, which must not be a source's, have recorded.
func (e *Estimate) getSegment(index grid.SegmentIndex) *segmentState {
	s := e.segments[index]
	if s != nil {
		return s
	}
	boundary := e.settings.Laterals.ListOuterSwitches(e.model, index)
	s = e.memory.segments.NewValue()
	s.index, s.terminals = index, e.memory.terminals.MakeSlice(0, len(boundary))
	for _, sw := range boundary {
		if device := &e.model.Switches[sw]; device.Across(index) != index {
			s.terminals = append(s.terminals, terminal{e.getSwitch(sw), device.SideOf(index)})
		}
	}
	e.readHistory(s)
	if e.segments[index] = s; slices.ContainsFunc(s.terminals, func(t terminal) bool { return t.isExpanded }) {
		e.relatePhases(s)
	}
	return s
}

// walk returns start and the segments that the terminals for which conducts holds join to it, in breadth-first
// order. It stops at a source, and reports whether it reached one.
func (e *Estimate) walk(start grid.SegmentIndex, conducts func(terminal) bool) (reached []*segmentState, isSupplied bool) {
	return e.walkSegments(start, conducts, withoutLaterals)
}

// findIsland is walk for a caller that needs the segments only if they have no supply. It ends at the first source.
func (e *Estimate) findIsland(start grid.SegmentIndex, conducts func(terminal) bool) (island []*segmentState, isSupplied bool) {
	return e.walkSegments(start, conducts, untilSource)
}

// walkScope limits a walk.
type walkScope uint8

const (
	withoutLaterals walkScope = iota
	// untilSource is withoutLaterals, but ends at the first source.
	untilSource
	withLaterals
)

func (e *Estimate) listTerminals(s *segmentState, scope walkScope) []terminal {
	if scope == withLaterals && len(e.listLateralTerminals(s)) > 0 {
		return slices.Concat(s.terminals, s.lateralTerminals)
	}
	return s.terminals
}

func (e *Estimate) walkSegments(start grid.SegmentIndex, conducts func(terminal) bool,
	scope walkScope) (reached []*segmentState, isSupplied bool) {
	if e.isSource(start) {
		return nil, true
	}
	reached = e.memory.segmentLists.Append(nil, e.getSegment(start))
	visited := e.memory.beginTraversal()
	defer visited.endTraversal()
	visited.addMember(&reached[0].mark)
	for i := 0; i < len(reached); i++ {
		for _, t := range e.listTerminals(reached[i], scope) {
			far := t.getFarSegment()
			switch known := e.segments[far]; {
			case known != nil && known.mark == visited.mark || !conducts(t):
			case e.isSource(far) && scope == untilSource:
				return nil, true
			case e.isSource(far):
				isSupplied = true
			default:
				reached = e.memory.segmentLists.Append(reached, e.getSegment(far))
				visited.addMember(&reached[len(reached)-1].mark)
			}
		}
	}
	return reached, isSupplied
}

func containsSegment(segments []*segmentState, index grid.SegmentIndex) bool {
	for _, s := range slices.Backward(segments) {
		if s.index == index {
			return true
		}
	}
	return false
}

func listIndexes(segments []*segmentState) []grid.SegmentIndex {
	indexes := make([]grid.SegmentIndex, len(segments))
	for i, s := range segments {
		indexes[i] = s.index
	}
	return indexes
}
