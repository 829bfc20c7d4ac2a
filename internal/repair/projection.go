package repair

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// workLimit bounds each search. A ranking needs about two searches for each fault.
const workLimit = plan.DefaultWorkLimit / 10

// projection is the State after the repairs ranked so far and their plans. It implements plan.View.
type projection struct {
	limits.ExactForecast
	*Ranker
	state  State
	walker *topology.Walker
	closed []bool
	live   []bool
	// liveKW totals getKW over live. It is 0 with no allowance.
	liveKW float64
	// initiallyLive is live in the State, and liveBeforeRepairs is live after the plans that need no repair.
	initiallyLive, liveBeforeRepairs []bool
	// faultCounts holds the number of unrepaired faults of which each segment is a suspect.
	faultCounts []int32
	// wasFaulted marks the segments of every fault, repaired or not.
	wasFaulted []bool
	// digests is by unit of the planCache. Every method that the planner calls notes what it reads.
	digests []uint64
}

func newProjection(r *Ranker, state State) *projection {
	segmentCount := len(r.model.Segments)
	state.LoadScale = cmp.Or(state.LoadScale, 1)
	p := &projection{
		Ranker: r, state: state, walker: topology.NewWalker(r.model), closed: make([]bool, len(r.model.Switches)),
		live: make([]bool, segmentCount), faultCounts: make([]int32, segmentCount), wasFaulted: make([]bool, segmentCount),
		digests: make([]uint64, len(r.isRead)),
	}
	for index := range grid.SwitchIndex(len(p.closed)) {
		if state.IsClosed(index) {
			p.setClosed(index, true)
		}
	}
	for _, source := range r.model.Sources {
		p.markLive(source.Segment)
	}
	for fault := range state.Faults {
		p.countFault(fault, 1)
	}
	p.digestFixedFacts()
	return p
}

// markLive marks segment as live, with the dead segments that closed switches join to it.
func (p *projection) markLive(segment grid.SegmentIndex) {
	if !p.live[segment] {
		p.addSegmentFact(factLive, segment, 1)
		if len(p.state.AllowancesKW) > 0 {
			p.liveKW += p.getKW(segment)
		}
	}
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
			p.wasFaulted[segment] = true
			p.addSegmentFact(factFaulted, segment, delta)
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

func (p *projection) searchPlan(outage []grid.SegmentIndex) plan.Result {
	options := plan.Options{PeakScale: p.state.LoadScale, MoveLiveLoad: true, WorkLimit: workLimit}
	options.Allowances = p.buildAllowances(outage)
	if slices.ContainsFunc(outage, p.needsLineTest) {
		options.Conditions = &plan.Conditions{NeedsLineTest: p.needsLineTest}
	}
	if len(p.state.RestrictedFeeders) > 0 {
		options.CanResupply = func(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
			return p.canTransferAt(sw) && (!p.isRestricted(segment) || p.isReturning(sw))
		}
	}
	return p.planner.Plan(p, outage, options)
}

func (p *projection) needsLineTest(segment grid.SegmentIndex) bool {
	p.noteSegment(segment)
	return p.state.NeedsLineTest[segment]
}

// canTransferAt reports that a transfer of live load may move a switch. If a restricted feeder has or supplies
// one of its sides, only a return to normal does.
func (p *projection) canTransferAt(index grid.SwitchIndex) bool {
	touchesRestricted := func(sw grid.SwitchIndex) bool {
		sides := p.model.Switches[sw].Segments
		return p.isRestricted(sides[grid.From]) || p.isRestricted(sides[grid.To])
	}
	return len(p.state.RestrictedFeeders) == 0 || p.isReturning(index) || !touchesRestricted(index) &&
		!slices.ContainsFunc(p.model.Switches[index].Segments[:], func(side grid.SegmentIndex) bool {
			return p.live[side] && slices.ContainsFunc(p.walker.FindSupplyPath(p.IsClosed, side), touchesRestricted)
		})
}

// isReturning reports a switch that is off normal, once a repair and its return to normal are assumed.
func (p *projection) isReturning(index grid.SwitchIndex) bool {
	return p.liveBeforeRepairs != nil && p.IsClosed(index) == p.model.Switches[index].NormallyOpen
}

func (p *projection) isRestricted(segment grid.SegmentIndex) bool {
	p.noteSegment(segment)
	return p.state.RestrictedFeeders[p.model.Segments[segment].Feeder]
}

// applyPlan applies result, and returns an Entry with the totals that it restores.
func (p *projection) applyPlan(result plan.Result) Entry {
	for _, step := range result.Steps {
		if p.closed[step.Switch] != step.Close {
			p.setClosed(step.Switch, step.Close)
		}
		for _, side := range p.model.Switches[step.Switch].Segments {
			if step.Close && p.live[side] {
				p.markLive(side)
			}
		}
	}
	return Entry{Weight: result.RestoredWeight, KW: result.RestoredKW, Customers: result.RestoredCustomers}
}

// listAffected returns the dead segments for which the supply of outage may have made room:
// those that border a live segment of a source that outage borders.
func (p *projection) listAffected(outage []grid.SegmentIndex) []grid.SegmentIndex {
	listNeighbors := func(segments []grid.SegmentIndex, isLive bool) (neighbors []grid.SegmentIndex) {
		for _, segment := range segments {
			for _, index := range p.model.Segments[segment].Switches {
				if across := p.model.Switches[index].Across(segment); p.live[across] == isLive {
					neighbors = append(neighbors, across)
				}
			}
		}
		return neighbors
	}
	return listNeighbors(p.walker.WalkClosed(p.IsClosed, listNeighbors(outage, true)...).Segments, false)
}

func (p *projection) isRestorable(_ grid.SwitchIndex, segment grid.SegmentIndex) bool {
	return !p.live[segment] && p.CanEnergize(segment)
}

// restoreHealthy applies the plan for the healthy dead segments among and around seeds.
func (p *projection) restoreHealthy(seeds []grid.SegmentIndex) Entry {
	seeds = slices.DeleteFunc(slices.Clone(seeds), func(segment grid.SegmentIndex) bool { return !p.isRestorable(grid.None, segment) })
	return p.applyPlan(p.planOutage(p.walker.Walk(p.isRestorable, seeds...).Segments))
}

func (p *projection) IsClosed(index grid.SwitchIndex) bool {
	p.noteSwitch(index)
	return p.closed[index]
}

func (p *projection) CanOpen(index grid.SwitchIndex) bool {
	p.noteSwitch(index)
	return p.model.Switches[index].Remote && p.state.IsOperable(index)
}

func (p *projection) CanOpenUnderLoad(index grid.SwitchIndex) bool {
	return p.CanOpen(index) && p.canTransferAt(index)
}

// CanClose counts on a repair's crew to close the normally closed switches with no controller, such as fuses, at its fault.
func (p *projection) CanClose(index grid.SwitchIndex) bool {
	sw := &p.model.Switches[index]
	p.noteSegment(sw.Segments[grid.From])
	p.noteSegment(sw.Segments[grid.To])
	return p.CanOpen(index) || !sw.Remote && !sw.NormallyOpen && (p.wasFaulted[sw.Segments[grid.From]] || p.wasFaulted[sw.Segments[grid.To]])
}

func (p *projection) CanEnergize(segment grid.SegmentIndex) bool {
	p.noteSegment(segment)
	return p.faultCounts[segment] == 0 && !p.state.IsTagged(segment)
}

func (p *projection) LoadScale(segment grid.SegmentIndex) float64 {
	return p.WarmScale(segment) * max(1, p.state.ColdFactors[segment])
}

func (p *projection) InterruptedScale(segment grid.SegmentIndex) float64 {
	return max(p.LoadScale(segment), p.WarmScale(segment)*p.state.TransferColdFactor)
}

func (p *projection) WarmScale(segment grid.SegmentIndex) float64 {
	p.noteSegment(segment)
	return max(p.state.LoadScale, p.state.MeasuredScales[segment])
}

func (p *projection) GetRecloseFactor(grid.SwitchIndex) float64 { return max(1, p.state.RecloseFactor) }

func (p *projection) ForecastScales() []float64 { return nil }
