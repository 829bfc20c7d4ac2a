package plant

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/switchio"
)

// clockStep separates the timestamps of two transactions that share a feeder.
const clockStep = time.Microsecond

// transaction applies one operation to a region: every segment that closed
// switches join to the operation's target, with all their boundary switches.
// The sources' buses bound the region and are not part of it.
type transaction struct {
	settings  *Settings
	operation Operation
	locked    []Feeder
	// time is a hybrid logical timestamp: the local clock, or if that is behind,
	// just after the last transaction on any locked feeder.
	time time.Duration

	// isLocal means that the operation changes no supply and no load, so its region is the target alone.
	isLocal  bool
	segments []*regionSegment
	switches []*regionSwitch
	missing  []grid.FeederIndex

	records   []trace.Record
	timers    []timer
	sagged    []grid.FeederIndex
	tripDelay time.Duration
}

type timer struct {
	at        time.Duration
	operation Operation
}

type regionSegment struct {
	*SegmentState
	ref      Ref
	feeder   Feeder
	layout   *SegmentLayout
	boundary []*regionSwitch
	// The path to the source, as traceSupply last found it. supply is nil for a
	// dead segment, and parent is nil next to the source.
	supply *regionSwitch
	parent *regionSegment
}

type regionSwitch struct {
	*SwitchState
	ref    Ref
	feeder Feeder
	layout *SwitchLayout
	// sides holds nil for a source's bus and for a segment outside the region.
	sides  [2]*regionSegment
	before SwitchState
	sense  Sense
}

func newTransaction(settings *Settings, acquire *Acquire, plantTime time.Duration) *transaction {
	t := &transaction{settings: settings, operation: acquire.Operation, locked: acquire.Locked}
	t.time = max(plantTime, t.operation.SubmittedAt)
	for _, feeder := range t.locked {
		t.time = max(t.time, feeder.State.Clock+clockStep)
	}
	switch t.operation.Kind {
	case OperationStartClose, OperationFault, OperationEndFault, OperationRepair:
		t.isLocal = true
	case OperationTrip:
		t.isLocal = t.findDueFault() == nil
	}
	return t
}

// findFeeder returns a locked feeder, or notes that its lock is missing.
func (t *transaction) findFeeder(index grid.FeederIndex) (Feeder, bool) {
	for _, feeder := range t.locked {
		if feeder.Layout.Index == index {
			return feeder, true
		}
	}
	if !slices.Contains(t.missing, index) {
		t.missing = append(t.missing, index)
	}
	return Feeder{}, false
}

// collectRegion finds the region, with the target first, and changes no state.
// It returns the feeders that must be locked in addition.
func (t *transaction) collectRegion() []grid.FeederIndex {
	segments, switches := map[Ref]*regionSegment{}, map[Ref]*regionSwitch{}
	addSegment := func(ref Ref) {
		if ref.isSource() || segments[ref] != nil {
			return
		}
		if feeder, ok := t.findFeeder(ref.Feeder); ok {
			segments[ref] = &regionSegment{
				SegmentState: &feeder.State.Segments[ref.Index], ref: ref, feeder: feeder, layout: &feeder.Layout.Segments[ref.Index],
			}
			t.segments = append(t.segments, segments[ref])
		}
	}
	addSwitch := func(ref Ref, isTarget bool) *regionSwitch {
		feeder, ok := t.findFeeder(ref.Feeder)
		if !ok || switches[ref] != nil {
			return switches[ref]
		}
		state := &feeder.State.Switches[ref.Index]
		s := &regionSwitch{SwitchState: state, ref: ref, feeder: feeder, layout: &feeder.Layout.Switches[ref.Index], before: *state}
		switches[ref], t.switches = s, append(t.switches, s)
		if (s.Closed || isTarget) && !t.isLocal {
			addSegment(s.layout.Segments[grid.From])
			addSegment(s.layout.Segments[grid.To])
		}
		return s
	}

	switch target := t.operation.Target; t.operation.Kind {
	case OperationStartClose, OperationMove, OperationRefreshFeeder:
		addSwitch(target, true)
	case OperationLoadChange, OperationEndLoadChange:
		feeder, _ := t.findFeeder(target.Feeder)
		for index := range feeder.Layout.Segments {
			addSegment(Ref{target.Feeder, int32(index)})
		}
	default:
		addSegment(target)
	}
	for next := 0; next < len(t.segments) && !t.isLocal; next++ {
		segment := t.segments[next]
		for _, ref := range segment.layout.Switches {
			segment.boundary = append(segment.boundary, addSwitch(ref, false))
		}
	}
	for _, s := range t.switches {
		s.sides = [2]*regionSegment{segments[s.layout.Segments[grid.From]], segments[s.layout.Segments[grid.To]]}
	}
	return t.missing
}

// getAcross returns the region's segment on the other side of s from segment, or nil.
func (s *regionSwitch) getAcross(segment *regionSegment) *regionSegment {
	if s.sides[grid.From] == segment {
		return s.sides[grid.To]
	}
	return s.sides[grid.From]
}

// getDirectionInto returns the direction of a current that enters segment through s.
func (s *regionSwitch) getDirectionInto(segment *regionSegment) switchio.Direction {
	if s.sides[grid.To] == segment {
		return switchio.Forward
	}
	return switchio.Reverse
}

// traceSupply sets every segment's path to a source. It returns one tree for
// each breaker that supplies the region, parents before children. Where closed
// switches form a loop or join sources, the first path found supplies a segment.
func (t *transaction) traceSupply() (trees [][]*regionSegment) {
	for _, segment := range t.segments {
		segment.supply, segment.parent = nil, nil
	}
	for _, breaker := range t.switches {
		ends := breaker.layout.Segments
		root := breaker.getAcross(nil)
		if !breaker.Closed || ends[grid.From].isSource() == ends[grid.To].isSource() || root.supply != nil {
			continue
		}
		root.supply = breaker
		tree := []*regionSegment{root}
		for next := 0; next < len(tree); next++ {
			for _, s := range tree[next].boundary {
				if child := s.getAcross(tree[next]); s.Closed && child != nil && child.supply == nil {
					child.supply, child.parent = s, tree[next]
					tree = append(tree, child)
				}
			}
		}
		trees = append(trees, tree)
	}
	return trees
}

// listFaults returns the faults in the segment.
func (s *regionSegment) listFaults() (faults []*Fault) {
	for index := range s.feeder.State.Faults {
		if fault := &s.feeder.State.Faults[index]; fault.Segment == s.ref.Index {
			faults = append(faults, fault)
		}
	}
	return faults
}

// listSenses returns the updates for the changed switches of one feeder.
func (t *transaction) listSenses(feeder grid.FeederIndex) (senses []Sense) {
	for _, s := range t.switches {
		if s.ref.Feeder == feeder && (*s.SwitchState != s.before || s.sense != Sense{}) {
			sense := s.sense
			sense.Switch, sense.State = s.layout.Index, new(*s.SwitchState)
			senses = append(senses, sense)
		}
	}
	return senses
}
