package repair

import (
	"cmp"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// workLimit bounds each search. A ranking needs about two searches for each fault.
const workLimit = plan.DefaultWorkLimit / 10

// projection is the State after the repairs ranked so far and their plans. It implements plan.View.
type projection struct {
	*Ranker
	state         State
	walker        *topology.Walker
	closed        []bool
	live, wasLive []bool
	// faultCounts holds the number of unrepaired faults of which each segment is a suspect.
	faultCounts []int32
}

func newProjection(r *Ranker, state State) *projection {
	segmentCount := len(r.model.Segments)
	state.LoadScale, state.ColdLoadFactor = cmp.Or(state.LoadScale, 1), cmp.Or(state.ColdLoadFactor, 1)
	p := &projection{
		Ranker: r, state: state, walker: topology.NewWalker(r.model), closed: make([]bool, len(r.model.Switches)),
		live: make([]bool, segmentCount), wasLive: make([]bool, segmentCount), faultCounts: make([]int32, segmentCount),
	}
	for index := range p.closed {
		p.closed[index] = state.IsClosed(grid.SwitchIndex(index))
	}
	for _, source := range r.model.Sources {
		p.markLive(source.Segment)
	}
	copy(p.wasLive, p.live)
	for fault := range state.Faults {
		p.countFault(fault, 1)
	}
	return p
}

// markLive marks segment as live, with the dead segments that closed switches join to it.
func (p *projection) markLive(segment grid.SegmentIndex) {
	p.live[segment] = true
	for _, index := range p.model.Segments[segment].Switches {
		if across := p.model.Switches[index].Across(segment); p.closed[index] && !p.live[across] {
			p.markLive(across)
		}
	}
}

// countFault adds delta to the faultCounts of a fault's segments. It ignores grid.None.
func (p *projection) countFault(fault int, delta int32) {
	if fault != grid.None {
		for _, segment := range p.state.Faults[fault] {
			p.faultCounts[segment] += delta
		}
	}
}

// groupFaults partitions the faults by the connected set of dead segments that holds their first segment.
func (p *projection) groupFaults() (groups [][]int) {
	groupOf := map[grid.SegmentIndex]int{}
	for fault, segments := range p.state.Faults {
		if len(segments) > 0 {
			if group, exists := groupOf[segments[0]]; exists {
				groups[group] = append(groups[group], fault)
				continue
			}
		}
		for _, segment := range p.walker.Walk(func(_ grid.SwitchIndex, far grid.SegmentIndex) bool { return !p.live[far] }, segments...).Segments {
			groupOf[segment] = len(groups)
		}
		groups = append(groups, []int{fault})
	}
	return groups
}

func (p *projection) planOutage(outage []grid.SegmentIndex) plan.Result {
	return p.planner.Plan(p, outage, plan.Options{PeakScale: p.state.LoadScale, MoveLiveLoad: true, WorkLimit: workLimit})
}

// restoreOutage applies the plan for outage, and returns an Entry with the totals that it restores.
func (p *projection) restoreOutage(outage []grid.SegmentIndex) Entry {
	result := p.planOutage(outage)
	for _, step := range result.Steps {
		p.closed[step.Switch] = step.Close
		for _, side := range p.model.Switches[step.Switch].Segments {
			if step.Close && p.live[side] {
				p.markLive(side)
			}
		}
	}
	return Entry{Weight: result.RestoredWeight, KW: result.RestoredKW, Customers: result.RestoredCustomers}
}

func (p *projection) IsClosed(index grid.SwitchIndex) bool { return p.closed[index] }

func (p *projection) CanOpen(index grid.SwitchIndex) bool {
	return p.model.Switches[index].Remote && p.state.IsOperable(index)
}

func (p *projection) CanOpenUnderLoad(index grid.SwitchIndex) bool { return p.CanOpen(index) }

func (p *projection) CanClose(index grid.SwitchIndex) bool { return p.CanOpen(index) }

func (p *projection) CanEnergize(segment grid.SegmentIndex) bool {
	return p.faultCounts[segment] == 0 && !p.state.IsTagged(segment)
}

func (p *projection) LoadScale(segment grid.SegmentIndex) float64 {
	if p.wasLive[segment] {
		return p.state.LoadScale
	}
	return p.state.LoadScale * p.state.ColdLoadFactor
}

func (p *projection) InterruptedScale(segment grid.SegmentIndex) float64 { return p.LoadScale(segment) }

func (p *projection) WarmScale(grid.SegmentIndex) float64 { return p.state.LoadScale }

func (p *projection) ForecastScales() []float64 { return nil }
