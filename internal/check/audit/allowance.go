package audit

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// allowance is a set_allowance event with a load, and the period in which it may be in force.
type allowance struct {
	interval
	event *scenario.Event
}

// sourceTable lists values by the source of their set_allowance event, in the order of their addition.
// The list of each source includes the values of the events that name none.
type sourceTable[T any] [][]T

func (t sourceTable[T]) addValue(model *grid.Model, event *scenario.Event, value T) {
	for _, source := range listAllowanceSources(model, event) {
		t[source] = append(t[source], value)
	}
}

// listAllowanceSources returns the sources whose load an allowance limits.
func listAllowanceSources(model *grid.Model, event *scenario.Event) (sources []grid.SourceIndex) {
	if len(event.Sources) > 0 {
		return []grid.SourceIndex{model.SourceByID[event.Sources[0]]}
	}
	for index := range grid.SourceIndex(len(model.Sources)) {
		sources = append(sources, index)
	}
	return sources
}

// sumConnectedKW returns the customers' load that closed switches join to sources in c, without losses.
func (r *replay) sumConnectedKW(sources []grid.SourceIndex, c *loadCase) (kw float64) {
	add := func(segments ...grid.SegmentIndex) {
		for _, segment := range segments {
			kw += r.model.Segments[segment].KW * c.LoadScale(segment)
		}
	}
	isClosed := func(index grid.SwitchIndex, _ grid.SegmentIndex) bool { return c.IsClosed(index) }
	earlierMark := r.componentMark // A loop reaches a component twice, and collectSegments has marked it by then.
	for _, source := range sources {
		add(r.model.Sources[source].Segment)
		for _, index := range r.model.Sources[source].Feeders {
			first := r.getFirstSegment(index)
			if c.IsClosed(r.model.Feeders[index].Breaker) && r.segments[first].componentMark <= earlierMark {
				add(r.collectSegments(first, isClosed)...)
			}
		}
	}
	return kw
}

// checkAllowances forbids the commanded close e to leave more load connected than an allowance that preceded it.
func (r *replay) checkAllowances(e *episode) {
	for _, x := range r.timeline.operations.acceptedAllowances[r.getSupplyingSource(e.segments[0])] {
		if x.appliesTo(e.record.Epoch, e.record.CommandT, r.getCommandLifetime(e.root)) {
			r.reportHazard(Ratings, e.root, e.record, func(v *variant) *hazard { return r.findExcess(e, x.event, v) })
		}
	}
}

// findExcess returns how the close e exceeds the allowance of event in the state v, now or at the highest forecast.
func (r *replay) findExcess(e *episode, event *scenario.Event, v *variant) *hazard {
	source, _ := r.findSupplyIn(v, e.segments[0])
	hasLoad := func(segment grid.SegmentIndex) bool { return r.model.Segments[segment].KW > 0 }
	if source == grid.None || !slices.ContainsFunc(e.segments, hasLoad) {
		return nil
	}
	return r.findExcessIn(e.root, source, event, loadCase{replay: r, variant: *v})
}

// findExcessIn is findExcess for a close of the switch from source, which leaves the state c.
func (r *replay) findExcessIn(
	index grid.SwitchIndex, source grid.SourceIndex, event *scenario.Event, c loadCase,
) *hazard {
	sources := listAllowanceSources(r.model, event)
	if !slices.Contains(sources, source) {
		return nil
	}
	sources = slices.DeleteFunc(sources,
		func(index grid.SourceIndex) bool { return !r.segments[r.model.Sources[index].Segment].live })
	for _, c.loadLevel = range []loadLevel{r.getPresentLevel(), {r.scenario.Load.PeakScaleFrom(r.now), true}} {
		if kw, id := r.sumConnectedKW(sources, &c), r.model.Switches[index].ID; kw > *event.KW*(1+solverTolerance) {
			return newHazard([]string{id}, "closing switch %q left %.1f kW connected, against an allowance of %.1f kW",
				id, kw, *event.KW)
		}
	}
	return nil
}

// checkPathAllowances returns an error if c leaves an allowance that covers the path's source without its margin.
func (p *pathCheck) checkPathAllowances(c loadCase) error {
	for _, a := range p.timeline.operations.allowances[p.source] {
		if !a.contains(p.now) {
			continue
		}
		sources := listAllowanceSources(p.model, a.event)
		c.loadLevel = loadLevel{scale: p.scenario.Load.PeakScaleFrom(p.now)}
		kw, change := p.sumConnectedKW(sources, &c), topicSourceLoadAdded
		if kw > *a.event.KW*(1-restorationMargin.rating) {
			change = topicSourceLoadRemoved
		}
		p.topics |= 1 << change
		for _, index := range sources {
			if index != p.source {
				p.watchers.subscribe(p.subscription, watchKey{change, int32(index)})
			}
		}
		if change == topicSourceLoadRemoved {
			return fmt.Errorf("it would connect %.1f kW, against an allowance of %.1f kW", kw, *a.event.KW)
		}
	}
	return nil
}
