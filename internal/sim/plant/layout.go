package plant

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/switchio"
)

// Ref locates a segment or a switch: its feeder, and its index in that feeder's Layout.
type Ref struct {
	Feeder grid.FeederIndex
	Index  int32
}

// sourceIndex is the Ref.Index of a source's bus, which is always live and
// belongs to no feeder's state.
const sourceIndex = -1

func (r Ref) isSource() bool { return r.Index == sourceIndex }

// Feeder is all that is known of one feeder. It travels with the feeder's lock.
type Feeder struct {
	Layout *Layout
	State  *State
}

// Layout is the immutable part of a feeder: the segments that it supplies in
// the normal state, and the switches whose `from` bus it supplies.
type Layout struct {
	Index    grid.FeederIndex
	Source   grid.SourceRecord
	Siblings []grid.FeederIndex // the source's other feeders
	Breaker  int32              // index in Switches
	Segments []SegmentLayout
	Switches []SwitchLayout
}

// SegmentLayout holds the elements of one segment.
type SegmentLayout struct {
	Buses    []grid.BusRecord
	Lines    []grid.LineRecord
	Switches []Ref // the boundary switches
}

// SwitchLayout holds the connections of one switch, indexed by grid.Side.
type SwitchLayout struct {
	Index      grid.SwitchIndex
	ID         string
	Protective bool
	LineTest   bool
	Buses      [2]string
	Segments   [2]Ref
}

// State is the mutable part of a feeder. Only the holder of the feeder's lock
// changes it. Its times count from time 0.
type State struct {
	// Clock is the timestamp of the last transaction that locked the feeder.
	Clock       time.Duration
	Segments    []SegmentState
	Switches    []SwitchState
	Closes      []Close
	Faults      []Fault
	LoadChanges []LoadChange
}

// SegmentState is the supply of one segment.
type SegmentState struct {
	Live      bool
	DeadSince time.Duration
	ColdLoads []ColdLoad
}

// ColdLoad is the load multiplier that one re-energization caused.
type ColdLoad struct {
	Factor float64
	Until  time.Duration
}

// SwitchState is the electrical state of one switch.
type SwitchState struct {
	Closed   bool
	Live     [2]bool
	CurrentA float32
	// Flow is the direction in which the switch supplies load, if it does.
	Flow switchio.Direction
}

// Close is the latest close of one switch that has started and not ended.
type Close struct {
	Switch       int32 // index in State.Switches
	TravelNumber uint64
	StartedAt    time.Duration
	// Live holds the voltages at the start. Refusal is set when they first change.
	Live    [2]bool
	Refusal switchio.Outcome
}

// Fault is a short circuit on one bus.
type Fault struct {
	Bus     string
	Segment int32
	// Events lists the scenario events that hold the fault.
	Events []int
	// Energized is true while fault current flows; protection then trips at TripAt.
	Energized bool
	TripAt    time.Duration
}

// LoadChange multiplies the load of one bus, or of the whole feeder if Bus is empty.
type LoadChange struct {
	Event  int
	Bus    string
	Factor float64
}

// Index maps the elements of a model to their feeders.
type Index struct {
	model       *grid.Model
	switching   scenario.Switching
	hasLineTest []bool
	segments    []Ref
	switches    []Ref
}

// NewIndex indexes model, with the switchgear of a validated scenario.
func NewIndex(model *grid.Model, played *scenario.Scenario) *Index {
	x := &Index{
		model: model, switching: played.Switching, hasLineTest: played.ResolveLineTests(model),
		segments: make([]Ref, len(model.Segments)), switches: make([]Ref, len(model.Switches)),
	}
	for index := range x.segments {
		x.segments[index] = Ref{Feeder: grid.None, Index: sourceIndex}
	}
	for feeder := range model.Feeders {
		for index, segment := range model.Feeders[feeder].Segments {
			x.segments[segment] = Ref{grid.FeederIndex(feeder), int32(index)}
		}
		for index, s := range model.Feeders[feeder].Switches {
			x.switches[s] = Ref{grid.FeederIndex(feeder), int32(index)}
		}
	}
	return x
}

// BuildFeeders splits the model into feeders, with the given switch positions.
func (x *Index) BuildFeeders(isClosed func(grid.SwitchIndex) bool) []Feeder {
	live := findLiveSegments(x.model, isClosed)
	feeders := make([]Feeder, len(x.model.Feeders))
	for index := range feeders {
		state := &State{Clock: beforeTimeZero}
		for _, segment := range x.model.Feeders[index].Segments {
			state.Segments = append(state.Segments, SegmentState{Live: live[segment]})
		}
		for _, s := range x.model.Feeders[index].Switches {
			sides := x.model.Switches[s].Segments
			state.Switches = append(state.Switches, SwitchState{Closed: isClosed(s), Live: [2]bool{live[sides[0]], live[sides[1]]}})
		}
		feeders[index] = Feeder{Layout: x.buildLayout(grid.FeederIndex(index)), State: state}
	}
	return feeders
}

// ListSwitches returns the initial state of a feeder's switches.
func (x *Index) ListSwitches(feeder Feeder) []SwitchSetup {
	setups := make([]SwitchSetup, len(feeder.Layout.Switches))
	for index, state := range feeder.State.Switches {
		layout := &feeder.Layout.Switches[index]
		setups[index] = SwitchSetup{
			Index:     layout.Index,
			Ref:       Ref{feeder.Layout.Index, int32(index)},
			OpenTime:  x.model.Switches[layout.Index].GetOpenTime(scenario.Milliseconds(x.switching.OpenMS)),
			CloseTime: x.model.Switches[layout.Index].GetCloseTime(scenario.Milliseconds(x.switching.CloseMS)),
			Reading: switchio.Reading{
				Number: 1, LineTest: layout.LineTest, Event: switchio.Event{Closed: state.Closed, Live: state.Live},
			},
		}
	}
	return setups
}

func findLiveSegments(model *grid.Model, isClosed func(grid.SwitchIndex) bool) []bool {
	live := make([]bool, len(model.Segments))
	var queue []grid.SegmentIndex
	for _, source := range model.Sources {
		live[source.Segment] = true
		queue = append(queue, source.Segment)
	}
	for next := 0; next < len(queue); next++ {
		for _, s := range model.Segments[queue[next]].Switches {
			if across := model.Switches[s].Across(queue[next]); isClosed(s) && !live[across] {
				live[across] = true
				queue = append(queue, across)
			}
		}
	}
	return live
}

func (x *Index) buildLayout(index grid.FeederIndex) *Layout {
	m := x.model
	feeder := &m.Feeders[index]
	source := &m.Sources[feeder.Source]
	layout := &Layout{
		Index:   index,
		Breaker: x.switches[feeder.Breaker].Index,
		Source: grid.SourceRecord{
			ID: source.ID, Bus: m.Buses[source.Bus].ID, KV: source.KV, VoltagePU: source.VoltagePU, ROhm: source.ROhm, XOhm: source.XOhm,
		},
	}
	for _, sibling := range source.Feeders {
		if sibling != index {
			layout.Siblings = append(layout.Siblings, sibling)
		}
	}
	for _, segment := range feeder.Segments {
		layout.Segments = append(layout.Segments, x.buildSegmentLayout(&m.Segments[segment]))
	}
	for _, switchIndex := range feeder.Switches {
		s := &m.Switches[switchIndex]
		layout.Switches = append(layout.Switches, SwitchLayout{
			Index: switchIndex, ID: s.ID, Protective: s.IsProtective(), LineTest: x.hasLineTest[switchIndex],
			Buses:    [2]string{m.Buses[s.Buses[0]].ID, m.Buses[s.Buses[1]].ID},
			Segments: [2]Ref{x.segments[s.Segments[0]], x.segments[s.Segments[1]]},
		})
	}
	return layout
}

func (x *Index) buildSegmentLayout(segment *grid.Segment) SegmentLayout {
	m := x.model
	var layout SegmentLayout
	for _, busIndex := range segment.Buses {
		bus := &m.Buses[busIndex]
		layout.Buses = append(layout.Buses, grid.BusRecord{ID: bus.ID, KW: bus.KW, KVAR: bus.KVAR})
		for _, lineIndex := range bus.Lines {
			if line := &m.Lines[lineIndex]; line.Buses[grid.From] == busIndex {
				layout.Lines = append(layout.Lines, grid.LineRecord{
					ID: line.ID, From: bus.ID, To: m.Buses[line.Buses[grid.To]].ID, ROhm: line.ROhm, XOhm: line.XOhm, BMicroS: line.BMicroS, Ratio: line.Ratio,
				})
			}
		}
	}
	for _, s := range segment.Switches {
		layout.Switches = append(layout.Switches, x.switches[s])
	}
	return layout
}
