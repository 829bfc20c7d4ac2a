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
// The buses of sources that are not lost bound the region, and are not part of it.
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
	// sides holds nil for a bus or a segment outside the region.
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
	case OperationStartMove, OperationStartReclose, OperationEndSequence, OperationBlock, OperationBattery,
		OperationProtectionFail:
		t.isLocal = true
	case OperationFault, OperationEndFault, OperationRepair:
		t.isLocal = !settings.Devices.SensesFaultCurrent()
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
		if segments[ref] != nil {
			return
		}
		if feeder, ok := t.findFeeder(ref.Feeder); ok {
			segments[ref] = newRegionSegment(feeder, ref)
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
		for side, segment := range s.layout.Segments {
			if (s.Closed || isTarget) && !t.isLocal && (!segment.isSource() || s.IsSourceLost[side]) {
				addSegment(segment)
			}
		}
		return s
	}

	switch target := t.operation.Target; t.operation.Kind {
	case OperationStartMove, OperationMove, OperationRefreshFeeder, OperationStartReclose, OperationReclose,
		OperationEndSequence, OperationBlock, OperationBattery, OperationProtectionFail:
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

func newRegionSegment(feeder Feeder, ref Ref) *regionSegment {
	segment := &regionSegment{ref: ref, feeder: feeder}
	if index := ref.getSourceIndex(); ref.isSource() {
		segment.SegmentState = &feeder.State.SourceBuses[index].Segment
		segment.layout = &feeder.Layout.SourceBuses[index].Segment
	} else {
		segment.SegmentState, segment.layout = &feeder.State.Segments[ref.Index], &feeder.Layout.Segments[ref.Index]
	}
	return segment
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
		// Of the two sides of a closed switch, only a source's bus can be outside the region.
		root := breaker.getAcross(nil)
		if !breaker.Closed || root == nil || breaker.getAcross(root) != nil || root.supply != nil {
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
