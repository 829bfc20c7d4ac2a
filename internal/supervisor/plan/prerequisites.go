package plan

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// relief is a transfer that takes load off a feeder, or off a part of it.
type relief struct {
	// closeStep indexes the transfer's close. Until then, the load may have to return.
	closeStep int
	feeder    grid.FeederIndex
}

// dependencyFinder replays steps, and finds the earlier steps on which each depends.
type dependencyFinder struct {
	*Planner
	// lastSteps holds the latest step of each switch. For an open under load it holds the close that follows.
	lastSteps map[grid.SwitchIndex]int
	reliefs   []relief
	// peakDemands holds the highest demand of each relieved feeder before its transfers.
	peakDemands map[grid.FeederIndex]limits.Demand
	found       []int
}

// findPrerequisites returns Result.Prerequisites. The state after steps must be applied, and is so again afterwards.
//
// A close depends on the steps inside and around the segments that it energizes, on those of its supply path,
// and on the transfers that free capacity for it. Limits are monotone, so two pickups need no order.
func (p *Planner) findPrerequisites(steps []Step) [][]int {
	d := dependencyFinder{Planner: p, lastSteps: map[grid.SwitchIndex]int{}, peakDemands: map[grid.FeederIndex]limits.Demand{}}
	// A switch that the search took as open, and then closed, is closed from the start.
	keptClosed := slices.DeleteFunc(slices.Clone(p.trail), func(index grid.SwitchIndex) bool {
		return !p.switches.get(index).isCleared || !p.switches.get(index).isClosed
	})
	p.undoMoves(0)
	for _, index := range keptClosed {
		p.setClosed(index)
	}
	prerequisites := make([][]int, len(steps))
	var relieved grid.FeederIndex
	for i, step := range steps {
		switch {
		case step.UnderLoad:
			child := p.findChild(step.Switch)
			relieved = p.segments.get(child).feeder
			d.addSupplyPath(child)
			d.peakDemands[relieved] = d.getPeakDemand(relieved)
			p.applyMove(step.Switch)
			continue
		case !step.Close:
			p.setOpen(step.Switch)
		case step.Dead:
			p.setClosed(step.Switch)
		default:
			child, feeder := p.findDeadSide(step.Switch)
			p.setClosed(step.Switch)
			d.addSection(child)
			if i > 0 && steps[i-1].UnderLoad {
				d.addCapacity(child, feeder)
				prerequisites[i-1], prerequisites[i] = d.takeFound(), []int{i - 1}
				d.lastSteps[steps[i-1].Switch], d.reliefs = i, append(d.reliefs, relief{i, relieved})
				break
			}
			// A dead close waits for the opens around its section, so it joins nothing else.
			for _, earlier := range d.found {
				if steps[earlier].Dead {
					prerequisites[earlier] = slices.DeleteFunc(sortUnique(d.found), func(other int) bool { return steps[other].Close })
				}
			}
			d.addCapacity(child, feeder)
			prerequisites[i] = d.takeFound()
		}
		d.lastSteps[step.Switch] = i
	}
	return prerequisites
}

// sortUnique returns a new ascending list of the distinct values.
func sortUnique[Value cmp.Ordered](values []Value) []Value {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

func (d *dependencyFinder) takeFound() []int {
	found := sortUnique(d.found)
	d.found = d.found[:0]
	return found
}

func (d *dependencyFinder) addSwitch(index grid.SwitchIndex) {
	if step, exists := d.lastSteps[index]; exists {
		d.found = append(d.found, step)
	}
}

// addSupplyPath adds the steps of the switches between an energized segment and its source.
func (d *dependencyFinder) addSupplyPath(index grid.SegmentIndex) {
	for ; d.segments.get(index).feeder != grid.None; index = d.getParentSegment(index) {
		d.addSwitch(d.segments.get(index).parent)
	}
}

// addSection adds the steps of the switches of an energized segment, and of all that it supplies.
func (d *dependencyFinder) addSection(index grid.SegmentIndex) {
	for _, e := range d.segments.get(index).edges {
		if d.addSwitch(e.index); e.index != d.segments.get(index).parent && d.switches.get(e.index).isClosed {
			d.addSection(e.across)
		}
	}
}

// addCapacity adds the supply path of child, and the transfers off its feeder. It adds those
// off the source's other feeders too, unless the source has room without them.
func (d *dependencyFinder) addCapacity(child grid.SegmentIndex, feeder grid.FeederIndex) {
	d.addSupplyPath(child)
	source := d.model.Feeders[feeder].Source
	for _, r := range d.reliefs {
		if r.feeder == feeder || d.model.Feeders[r.feeder].Source == source && !d.hasRoomAtPeak(source) {
			d.found = append(d.found, r.closeStep)
		}
	}
}

// getPeakDemand returns the feeder's highest demand in the steps so far.
func (d *dependencyFinder) getPeakDemand(feeder grid.FeederIndex) limits.Demand {
	peak := d.peakDemands[feeder]
	peak.Cover(d.assessFeeder(feeder).Demand)
	return peak
}

// hasRoomAtPeak reports whether the source keeps its limits with each feeder at its highest demand so far.
func (d *dependencyFinder) hasRoomAtPeak(index grid.SourceIndex) bool {
	if d.checker.IsCoupled(index) {
		return false
	}
	var total limits.Demand
	for _, feeder := range d.model.Sources[index].Feeders {
		total.Add(new(d.getPeakDemand(feeder)))
	}
	return d.checker.ComputeSourceKVA(&d.network, index, total) < (1-limits.CoarseError)*d.model.Sources[index].RatingKVA
}
