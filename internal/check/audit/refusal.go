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

// holdRefusedPlan holds the dead segments around the plan that an accepted abort_plan or reject_plan named. The write acted
// on the plan's steps, and on the supply that had been reported, at some time between sentAt and now.
func (r *replay) holdRefusedPlan(event *scenario.Event, sentAt time.Duration) {
	plan := r.findDecidedPlan(event, sentAt)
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
				served, h := r.collectSegments(side, mayAppearDead), hold{reportedAt: r.now, isUncertain: true}
				r.holdSegments(served, h)
				for _, segment := range served {
					r.segments[segment].suspendedHold = &h
				}
			}
		}
	}
	for _, step := range plan.Steps {
		index := r.model.SwitchByID[step.Switch]
		for _, side := range r.model.Switches[index].Segments {
			if step.Position == trace.Closed && !r.switches[index].closed && !r.segments[side].live {
				r.holdSegments(r.collectComponent(side, &variant{}), hold{reportedAt: r.now})
			}
		}
	}
}

// mayAppearInState reports whether the segment is live, or else dead, now or was so before a move that had not been reported by time t.
func (r *replay) mayAppearInState(segment grid.SegmentIndex, isLive bool, t time.Duration) bool {
	return r.segments[segment].live == isLive || slices.ContainsFunc(r.segments[segment].episodes, func(e *episode) bool {
		return !e.isFailedTest() && e.isEnergization() != isLive && r.findEpisodeReportTime(e) > t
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

// findDecidedPlan returns the last sighting before sentAt of the plan that event decides on, or nil:
// the oldest in the right state that moves a switch of the event's feeder, if it names one.
func (d *runData) findDecidedPlan(event *scenario.Event, sentAt time.Duration) *trace.Record {
	state := trace.PlanRunning
	if event.Action != scenario.ActionAbortPlan {
		state = trace.PlanProposed
	}
	isOnFeeder := func(step trace.SwitchPosition) bool {
		return event.Feeder == "" || d.model.Switches[d.model.SwitchByID[step.Switch]].Feeder == d.model.FeederByID[event.Feeder]
	}
	candidates := map[string]*trace.Record{}
	for i := 0; i < len(d.records) && d.records[i].T <= sentAt; i++ {
		if sighting := &d.records[i]; sighting.State == state && slices.ContainsFunc(sighting.Steps, isOnFeeder) {
			candidates[sighting.ID] = sighting
		} else if sighting.Type != trace.TypeOrder { // Orders have ids of their own.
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
