// Package study plans restorations offline, from the normal state at load scale
// 1, with no cold load and with every faulted segment known.
package study

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// Outage is the state of a network after a set of faults. It implements
// plan.View, in which every switch with a controller is operable.
type Outage struct {
	limits.ExactForecast
	model *grid.Model
	// moved holds the switches that are not in their normal positions.
	moved   []bool
	faulted []bool
	// Faults lists the faulted segments, and Dead every segment that lost supply, ascending.
	Faults, Dead []grid.SegmentIndex
	// Tripped lists the switches that protection opened.
	Tripped   []grid.SwitchIndex
	movedList []grid.SwitchIndex
	// supply holds the switch that supplies each segment in the normal state.
	supply []grid.SwitchIndex
}

// NewOutage returns the normal state of model.
func NewOutage(model *grid.Model) *Outage {
	o := &Outage{
		model: model, moved: make([]bool, len(model.Switches)),
		faulted: make([]bool, len(model.Segments)), supply: make([]grid.SwitchIndex, len(model.Segments)),
	}
	for _, source := range model.Sources {
		o.visitDownstream(source.Segment, grid.None, func(segment grid.SegmentIndex, supply grid.SwitchIndex) {
			o.supply[segment] = supply
		})
	}
	return o
}

// visitDownstream visits segment and all that it supplies in the normal state.
func (o *Outage) visitDownstream(segment grid.SegmentIndex, supply grid.SwitchIndex, visit func(grid.SegmentIndex, grid.SwitchIndex)) {
	visit(segment, supply)
	for _, index := range o.model.Segments[segment].Switches {
		if sw := &o.model.Switches[index]; index != supply && !sw.NormallyOpen {
			o.visitDownstream(sw.Across(segment), index, visit)
		}
	}
}

// TripFaults returns to the normal state, and then opens the nearest breaker or
// recloser upstream of each faulted segment. It fails for a source's segment.
func (o *Outage) TripFaults(faults []grid.SegmentIndex) error {
	for _, index := range o.movedList {
		o.moved[index] = false
	}
	for _, segment := range o.Faults {
		o.faulted[segment] = false
	}
	o.movedList, o.Tripped, o.Dead, o.Faults = o.movedList[:0], o.Tripped[:0], o.Dead[:0], o.Faults[:0]
	for _, segment := range faults {
		if o.model.Segments[segment].Source != grid.None {
			return fmt.Errorf("bus %q is joined to a source by lines alone, so no breaker can clear a fault on it", o.model.SegmentID(segment))
		}
		o.faulted[segment], o.Faults = true, append(o.Faults, segment)
		for !o.model.Switches[o.supply[segment]].IsProtective() {
			segment = o.model.Switches[o.supply[segment]].Across(segment)
		}
		if index := o.supply[segment]; o.IsClosed(index) {
			o.moveSwitch(index)
			o.Tripped = append(o.Tripped, index)
			o.visitDownstream(segment, index, func(dead grid.SegmentIndex, _ grid.SwitchIndex) { o.Dead = append(o.Dead, dead) })
		}
	}
	slices.Sort(o.Dead)
	o.Dead = slices.Compact(o.Dead)
	return nil
}

// IsolateFaults opens the nearest switches with controllers around each fault, and returns those steps.
func (o *Outage) IsolateFaults() []plan.Step {
	var steps []plan.Step
	var isolate func(grid.SegmentIndex, grid.SwitchIndex)
	isolate = func(segment grid.SegmentIndex, entry grid.SwitchIndex) {
		for _, index := range o.model.Segments[segment].Switches {
			switch sw := &o.model.Switches[index]; {
			case index == entry || !o.IsClosed(index):
			case sw.Remote:
				o.moveSwitch(index)
				steps = append(steps, plan.Step{Switch: index})
			default:
				isolate(sw.Across(segment), index)
			}
		}
	}
	for _, segment := range o.Faults {
		isolate(segment, grid.None)
	}
	return steps
}

// ApplySteps moves the switches of steps.
func (o *Outage) ApplySteps(steps []plan.Step) {
	for _, step := range steps {
		o.moveSwitch(step.Switch)
	}
}

func (o *Outage) moveSwitch(index grid.SwitchIndex) {
	o.moved[index], o.movedList = !o.moved[index], append(o.movedList, index)
}

// IsClosed implements plan.View.
func (o *Outage) IsClosed(index grid.SwitchIndex) bool {
	return o.model.Switches[index].NormallyOpen == o.moved[index]
}

// CanOpen implements plan.View.
func (o *Outage) CanOpen(index grid.SwitchIndex) bool { return o.model.Switches[index].Remote }

// CanOpenUnderLoad implements plan.View.
func (o *Outage) CanOpenUnderLoad(index grid.SwitchIndex) bool { return o.CanOpen(index) }

// CanClose implements plan.View.
func (o *Outage) CanClose(index grid.SwitchIndex) bool { return o.CanOpen(index) }

// CanEnergize implements plan.View.
func (o *Outage) CanEnergize(segment grid.SegmentIndex) bool { return !o.faulted[segment] }

// LoadScale implements plan.View.
func (o *Outage) LoadScale(grid.SegmentIndex) float64 { return 1 }

// WarmScale implements plan.View.
func (o *Outage) WarmScale(grid.SegmentIndex) float64 { return 1 }

// InterruptedScale implements plan.View.
func (o *Outage) InterruptedScale(grid.SegmentIndex) float64 { return 1 }

// ForecastScales implements plan.View.
func (o *Outage) ForecastScales() []float64 { return nil }
