package audit

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// operatorMatchTime is how far apart an operator's write and its effect may be in the trace.
const operatorMatchTime = 10 * time.Second

// hold is a person's decision that keeps a switch open or a segment dead.
type hold struct {
	// reportedAt is the time from which a release certainly applies to the hold.
	reportedAt time.Duration
	// opened is the record of the person's open that began the hold, or nil for a refused plan.
	opened *trace.Record
	// manualMove is that open, if it was by hand.
	manualMove *manualMove
	// isUncertain: the segment only lies near a refused plan, which may not have served it. No release passes through it.
	isUncertain bool
}

// matchOperatorMove reports whether an operator asked for the commanded move or the line test in record.
func (r *replay) matchOperatorMove(index grid.SwitchIndex, record *trace.Record) bool {
	if r.isProbe(record) {
		return true
	}
	requests := r.operatorRequests[index]
	i := slices.IndexFunc(requests, func(event int) bool {
		return (r.scenario.Events[event].Position == scenario.PositionOpen) == (record.Position == trace.Open) && r.isOperatorEventRecent(event)
	})
	if i >= 0 {
		r.operatorRequests[index] = slices.Delete(requests, i, i+1)
	}
	return i >= 0
}

// isOpenRequested reports whether an operator asked for the open of a switch that a grant or protection has just made, before that was reported.
func (r *replay) isOpenRequested(index grid.SwitchIndex) bool {
	return slices.ContainsFunc(r.operatorRequests[index], func(event int) bool {
		w := &r.timeline.operations.writes[event]
		return r.scenario.Events[event].Position == scenario.PositionOpen &&
			(r.isOperatorEventRecent(event) || w.isAccepted && w.sentAt > r.now && w.sentAt <= r.findReportTime(index, r.now))
	})
}

// isProbe reports whether record is a deliberate test of a segment for which an operator has asked for one.
func (r *replay) isProbe(record *trace.Record) bool {
	return record.Probe && slices.ContainsFunc(r.timeline.operations.eventsByAction[scenario.ActionProbeSegment], func(event int) bool {
		probed := r.collectComponent(r.model.GetSegmentOfBus(r.scenario.Events[event].Bus), &variant{})
		sides := r.model.Switches[r.model.SwitchByID[record.Switch]].Segments
		return r.isOperatorEventRecent(event) && (slices.Contains(probed, sides[grid.From]) || slices.Contains(probed, sides[grid.To]))
	})
}

// isOperatorEventRecent reports whether the event's write may be, or has just been, accepted.
func (r *replay) isOperatorEventRecent(index int) bool {
	w := &r.timeline.operations.writes[index]
	return w.mayPrecede(r.now) && r.now <= r.timeline.majority.unreachable.findGapEnd(w.answeredAt, operatorMatchTime)
}

// holdSwitch holds a switch that a person has just opened. An open by hand also makes it inoperable.
func (r *replay) holdSwitch(index grid.SwitchIndex, record *trace.Record) *hold {
	state := &r.switches[index]
	state.hold = &hold{reportedAt: r.findReportTime(index, r.now), opened: record, manualMove: state.manualMove}
	if state.manualMove != nil {
		r.timeline.editSwitch(index).beginManualOpen(r.now)
	}
	r.updateOperability(index)
	return state.hold
}

func (r *replay) releaseSwitch(index grid.SwitchIndex) {
	state := &r.switches[index]
	if state.hold == nil {
		return
	}
	if state.hold.manualMove != nil {
		r.timeline.editSwitch(index).endManualOpen(r.now)
	}
	state.hold = nil
	r.updateOperability(index)
}

// endOperatorHolds follows the supply of a held segment. It releases the switches that an operator opened, unless they hold their other side too.
func (r *replay) endOperatorHolds(segment grid.SegmentIndex) {
	for _, index := range r.model.Segments[segment].Switches {
		beyond := r.segments[r.model.Switches[index].Across(segment)].outage
		if h := r.switches[index].hold; h != nil && h.manualMove == nil && (beyond == nil || beyond.hold == nil) {
			r.releaseSwitch(index)
		}
	}
}

// holdRefusedPlan holds the dead segments around the plan that an accepted abort_plan or reject_plan named. The write acted
// on the plan's steps, and on the supply that had been reported, at some time between sentAt and now.
func (r *replay) holdRefusedPlan(event *scenario.Event, sentAt time.Duration) {
	plan := r.findRefusedPlan(event, sentAt)
	if plan == nil {
		return
	}
	r.refusedPlans = append(r.refusedPlans, plan.ID)
	mayAppearDead := func(_ grid.SwitchIndex, segment grid.SegmentIndex) bool {
		return r.mayAppearInState(segment, false, sentAt)
	}
	for _, step := range r.listStepsSince(plan) {
		for _, side := range r.listServedSegments(step, sentAt) {
			if mayAppearDead(grid.None, side) {
				r.holdSegments(r.collectSegments(side, mayAppearDead), true)
			}
		}
	}
	for _, step := range plan.Steps {
		index := r.model.SwitchByID[step.Switch]
		for _, side := range r.model.Switches[index].Segments {
			if step.Position == trace.Closed && !r.switches[index].closed && !r.segments[side].live {
				r.holdSegments(r.collectComponent(side, &variant{}), false)
			}
		}
	}
}

// holdSegments holds the dead ones of segments for a refused plan.
func (r *replay) holdSegments(segments []grid.SegmentIndex, isUncertain bool) {
	for _, segment := range segments {
		if o := r.segments[segment].outage; o != nil && (o.hold == nil || o.hold.isUncertain) {
			o.hold = &hold{reportedAt: r.now, isUncertain: isUncertain}
			r.notifySegment(segment)
		}
	}
}

// mayAppearInState reports whether the segment is live, or else dead, now or was so before a move that had not been reported by time t.
func (r *replay) mayAppearInState(segment grid.SegmentIndex, isLive bool, t time.Duration) bool {
	return r.segments[segment].live == isLive || slices.ContainsFunc(r.segments[segment].episodes, func(e *episode) bool {
		return !e.isFailedTest() && e.isEnergization() != isLive && r.findReportTime(e.root, e.record.T) > t
	})
}

// listStepsSince returns the steps of each sighting of a plan, from the given one to the first after now.
func (r *replay) listStepsSince(plan *trace.Record) (steps []trace.SwitchPosition) {
	first := sort.Search(len(r.records), func(i int) bool { return r.records[i].T >= plan.T })
	for i := first; i < len(r.records); i++ {
		if sighting := &r.records[i]; sighting.Type == trace.TypePlan && sighting.ID == plan.ID {
			if steps = append(steps, sighting.Steps...); sighting.T > r.now {
				break
			}
		}
	}
	return steps
}

// listServedSegments returns the sides of the step's switch. An open that moves load, as far as had
// been reported by time t, frees capacity on its feeder, and so also serves the segments beside that.
func (r *replay) listServedSegments(step trace.SwitchPosition, t time.Duration) []grid.SegmentIndex {
	sides := r.model.Switches[r.model.SwitchByID[step.Switch]].Segments
	served := slices.Clone(sides[:])
	isTripped := func(side grid.SegmentIndex) bool {
		return !r.mayAppearInState(side, true, t) && r.segments[side].outage.trip != nil
	}
	for _, side := range sides {
		if step.Position != trace.Open || !r.mayAppearInState(side, true, t) || slices.ContainsFunc(sides[:], isTripped) {
			continue
		}
		for _, member := range r.collectComponent(side, &variant{}) {
			for _, index := range r.model.Segments[member].Switches {
				served = append(served, r.model.Switches[index].Across(member))
			}
		}
	}
	return served
}

// findRefusedPlan returns the last sighting before sentAt of the plan that event decides on, or nil:
// the oldest in the right state that moves a switch of the event's feeder, if it names one.
func (d *runData) findRefusedPlan(event *scenario.Event, sentAt time.Duration) *trace.Record {
	state := trace.PlanRunning
	if event.Action == scenario.ActionRejectPlan {
		state = trace.PlanProposed
	}
	isOnFeeder := func(step trace.SwitchPosition) bool {
		return event.Feeder == "" || d.model.Switches[d.model.SwitchByID[step.Switch]].Feeder == d.model.FeederByID[event.Feeder]
	}
	candidates := map[string]*trace.Record{}
	for i := 0; i < len(d.records) && d.records[i].T <= sentAt; i++ {
		if sighting := &d.records[i]; sighting.State == state && slices.ContainsFunc(sighting.Steps, isOnFeeder) {
			candidates[sighting.ID] = sighting
		} else {
			delete(candidates, sighting.ID)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return slices.MinFunc(slices.Collect(maps.Values(candidates)), func(a, b *trace.Record) int {
		return cmp.Or(cmp.Compare(len(a.ID), len(b.ID)), cmp.Compare(a.ID, b.ID))
	})
}

// releaseHolds applies a release_hold that was sent at sentAt to start, to the held segments joined to it, and to their switches.
// A plan serves no faulted segment, so the release of its hold does not pass through one.
func (r *replay) releaseHolds(start grid.SegmentIndex, sentAt time.Duration) {
	isReleased := func(h *hold) bool { return h != nil && h.reportedAt <= sentAt }
	isSegmentReleased := func(segment grid.SegmentIndex) bool {
		o := r.segments[segment].outage
		return o != nil && isReleased(o.hold) && (segment == start || o.hold.manualMove != nil || len(r.segments[segment].faults) == 0)
	}
	isPassed := func(segment grid.SegmentIndex) bool {
		return segment == start || !r.segments[segment].outage.hold.isUncertain
	}
	reached := r.collectSegments(start, func(index grid.SwitchIndex, next grid.SegmentIndex) bool {
		return isSegmentReleased(next) && isPassed(r.model.Switches[index].Across(next))
	})
	for _, segment := range reached {
		for _, index := range r.model.Segments[segment].Switches {
			if isReleased(r.switches[index].hold) && isPassed(segment) {
				r.releaseSwitch(index)
			}
		}
		if isSegmentReleased(segment) {
			r.segments[segment].outage.hold = nil
			r.notifySegment(segment)
		}
	}
}
