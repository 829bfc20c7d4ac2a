package plant

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/switchio"
)

// Index maps the elements of a model to their feeders.
type Index struct {
	model       *grid.Model
	switching   scenario.Switching
	hasLineTest []bool
	segments    []Ref
	switches    []Ref
	sourceBuses map[grid.FeederIndex][]grid.SourceIndex
}

// NewIndex indexes model, with the switchgear of a validated scenario.
func NewIndex(model *grid.Model, played *scenario.Scenario) *Index {
	x := &Index{
		model: model, switching: played.Switching, hasLineTest: played.ResolveLineTests(model),
		segments: make([]Ref, len(model.Segments)), switches: make([]Ref, len(model.Switches)),
		sourceBuses: map[grid.FeederIndex][]grid.SourceIndex{},
	}
	for index, source := range model.Sources {
		feeder := grid.FeederIndex(grid.None)
		if switches := model.Segments[source.Segment].Switches; len(switches) > 0 {
			feeder = model.Switches[switches[0]].Feeder
		}
		x.segments[source.Segment] = Ref{feeder, ^int32(len(x.sourceBuses[feeder]))}
		x.sourceBuses[feeder] = append(x.sourceBuses[feeder], grid.SourceIndex(index))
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
		layout := x.buildLayout(grid.FeederIndex(index))
		state := &State{Clock: beforeTimeZero, SourceBuses: make([]SourceState, len(layout.SourceBuses))}
		for _, segment := range x.model.Feeders[index].Segments {
			state.Segments = append(state.Segments, SegmentState{Live: live[segment]})
		}
		for _, s := range layout.Switches {
			device := &x.model.Switches[s.Index]
			sides := device.Segments
			initial := SwitchState{Closed: isClosed(s.Index), Live: [2]bool{live[sides[0]], live[sides[1]]}}
			initial.Battery = Battery{IsDraining: s.BatteryTime > 0 && initial.Live == [2]bool{}, Remaining: s.BatteryTime}
			if device.HasReclosing() && !initial.Closed && !device.NormallyOpen {
				initial.Reclosing.State = switchio.RecloseLockedOut
			}
			state.Switches = append(state.Switches, initial)
		}
		feeders[index] = Feeder{Layout: layout, State: state}
	}
	return feeders
}

// ListSwitches returns the initial state of a feeder's switches.
func (x *Index) ListSwitches(feeder Feeder) []SwitchSetup {
	setups := make([]SwitchSetup, len(feeder.Layout.Switches))
	for index, state := range feeder.State.Switches {
		layout := &feeder.Layout.Switches[index]
		setups[index] = SwitchSetup{
			Index:             layout.Index,
			Ref:               Ref{feeder.Layout.Index, int32(index)},
			OpenTime:          x.model.Switches[layout.Index].GetOpenTime(scenario.Milliseconds(x.switching.OpenMS)),
			CloseTime:         x.model.Switches[layout.Index].GetCloseTime(scenario.Milliseconds(x.switching.CloseMS)),
			Indicator:         x.model.Switches[layout.Index].Indicator,
			HasStartInterlock: layout.HasStartInterlock,
			HasBattery:        layout.BatteryTime > 0,
			Reading: switchio.Reading{
				Number: 1, LineTest: layout.LineTest, Event: switchio.Event{Closed: state.Closed, Live: state.Live},
				Reclose: state.Reclosing.State, RecloseBlocked: state.Reclosing.IsBlocked,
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
	if m.Phases != nil {
		layout.Source.SourcePhaseFields = m.Phases.Sources[feeder.Source].Fields
	}
	for _, sibling := range source.Feeders {
		if sibling != index {
			layout.Siblings = append(layout.Siblings, sibling)
		}
	}
	for _, segment := range feeder.Segments {
		layout.Segments = append(layout.Segments, x.buildSegmentLayout(&m.Segments[segment]))
	}
	for _, s := range feeder.Switches {
		layout.Switches = append(layout.Switches, x.buildSwitchLayout(s))
	}
	for _, owned := range x.sourceBuses[index] {
		segment := x.buildSegmentLayout(&m.Segments[m.Sources[owned].Segment])
		layout.SourceBuses = append(layout.SourceBuses, SourceBus{SourceID: m.Sources[owned].ID, Segment: segment})
	}
	return layout
}

func (x *Index) buildSwitchLayout(index grid.SwitchIndex) SwitchLayout {
	m := x.model
	s := &m.Switches[index]
	layout := SwitchLayout{
		Index: index, ID: s.ID, Protective: s.IsProtective(), LineTest: x.hasLineTest[index],
		Buses:      [2]string{m.Buses[s.Buses[0]].ID, m.Buses[s.Buses[1]].ID},
		Segments:   [2]Ref{x.segments[s.Segments[0]], x.segments[s.Segments[1]]},
		IsFuse:     s.Kind == grid.Fuse || s.Kind == grid.Recloser && !s.Remote,
		FuseSaving: s.FuseSaving, HasStartInterlock: s.Interlock == grid.InterlockStart,
	}
	if s.HasReclosing() {
		layout.DeadTimes, layout.ResetTime = s.ListDeadTimes(), s.GetResetTime()
		layout.CloseTime = s.GetCloseTime(scenario.Milliseconds(x.switching.CloseMS))
	}
	if s.Remote {
		layout.BatteryTime = s.GetBatteryTime()
	}
	if m.Phases != nil {
		layout.Phases = m.Phases.Switches[index].Fields.Phases
	}
	return layout
}

func (x *Index) buildSegmentLayout(segment *grid.Segment) SegmentLayout {
	m := x.model
	var layout SegmentLayout
	for _, busIndex := range segment.Buses {
		bus := &m.Buses[busIndex]
		layout.Buses = append(layout.Buses, grid.BusRecord{ID: bus.ID, KW: bus.KW, KVAR: bus.KVAR})
		if m.Phases != nil {
			layout.Buses[len(layout.Buses)-1].BusPhaseFields = m.Phases.Buses[busIndex].Fields
		}
		for _, lineIndex := range bus.Lines {
			if line := &m.Lines[lineIndex]; line.Buses[grid.From] == busIndex {
				layout.Lines = append(layout.Lines, grid.LineRecord{
					ID: line.ID, From: bus.ID, To: m.Buses[line.Buses[grid.To]].ID, ROhm: line.ROhm, XOhm: line.XOhm, BMicroS: line.BMicroS, Ratio: line.Ratio,
				})
				if m.Phases != nil {
					layout.Lines[len(layout.Lines)-1].LinePhaseFields = m.Phases.Lines[lineIndex].Fields
				}
			}
		}
	}
	for _, s := range segment.Switches {
		layout.Switches = append(layout.Switches, x.switches[s])
	}
	return layout
}
