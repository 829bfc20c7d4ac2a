package soak

import (
	"context"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// The rates of all operators together. A restriction suspends the time limits, so most of the storm has none.
const (
	modeChangesPerFault   = 0.3
	closingStopPeriodS    = 30
	substationModePeriodS = 20
	systemModePeriodS     = 150
)

// scheduledWrite is a write that an operator makes at a drawn time.
type scheduledWrite struct {
	at time.Duration
	Request
}

// drawChanges schedules this operator's share of the changes of settings. Each is undone by the end of the storm.
func (o *operator) drawChanges(operatorCount int) {
	for _, fault := range o.faults {
		if o.DrawBool(modeChangesPerFault / float64(operatorCount)) {
			o.addChange(Scope{Feeder: o.drawAffectedFeeder(fault.Bus)}, fault.AtS+o.DrawUniform(-2, 1), o.DrawLogUniform(1, 30))
		}
	}
	addPeriodicChanges := func(periodS, maxDurationS float64, drawScope func() Scope) {
		periodS *= float64(operatorCount)
		for startS := 0.0; startS < o.stormEnd.Seconds(); startS += periodS {
			o.addChange(drawScope(), startS+o.DrawUniform(0, periodS), o.DrawLogUniform(0.2, maxDurationS))
		}
	}
	addPeriodicChanges(min(closingStopPeriodS, o.stormEnd.Seconds()/float64(operatorCount)), 8, func() Scope { return Scope{IsClosing: true} })
	addPeriodicChanges(substationModePeriodS, 30, func() Scope { return Scope{Substation: seeded.DrawElement(o.Random, o.model.Substations...).ID} })
	addPeriodicChanges(systemModePeriodS, 8, func() Scope { return Scope{} })
	o.changes = append(o.changes, scheduledWrite{o.stormEnd, Setting{o.getSharedScope(), valueAutomatic}.buildRequest()})
}

// addChange schedules a restriction of scope and its end, unless it would start after the storm.
func (o *operator) addChange(scope Scope, startS, durationS float64) {
	value := seeded.DrawElement(o.Random, valueAdvisory, valueAdvisory, valueSupplyOnly, valueDisabled)
	if scope.IsClosing {
		if value = valueStopped; overlapsTakeover(o.groupTasks, startS, startS+durationS) {
			return
		}
	}
	if start := scenario.Seconds(startS); start < o.stormEnd {
		o.changes = append(o.changes, scheduledWrite{start, Setting{scope, value}.buildRequest()},
			scheduledWrite{min(scenario.Seconds(startS+durationS), o.stormEnd), Setting{scope, valueAutomatic}.buildRequest()})
	}
}

// drawAffectedFeeder returns the id of the feeder of bus or, less often, of one that can back it up.
func (o *operator) drawAffectedFeeder(bus string) string {
	own := o.model.Segments[o.model.GetSegmentOfBus(bus)].Feeder
	feeders := []grid.FeederIndex{own}
	for _, segment := range o.model.Feeders[own].Segments {
		for _, index := range o.model.Segments[segment].Switches {
			if feeder := o.model.Segments[o.model.Switches[index].Across(segment)].Feeder; feeder != grid.None {
				feeders = append(feeders, feeder)
			}
		}
	}
	return o.model.Feeders[seeded.DrawElement(o.Random, feeders...)].ID
}

func (o *operator) writeDueChanges(ctx context.Context) {
	for ; len(o.changes) > 0 && o.changes[0].at <= o.getTime(); o.changes = o.changes[1:] {
		o.writeWithNewKey(ctx, o.changes[0].Request)
	}
}

func (o *operator) writeWithNewKey(ctx context.Context, request Request) {
	request.Key = o.createKey()
	o.write(ctx, request)
}

func (s Setting) buildRequest() Request {
	if s.IsClosing {
		return Request{Method: SetClosingStopped, Setting: s}
	}
	return Request{Method: SetMode, Setting: s}
}

// getSharedScope returns the setting that all operators write throughout the storm.
func (o *operator) getSharedScope() Scope { return Scope{Feeder: o.model.Feeders[0].ID} }

// setSharedMode sometimes writes the shared setting, so that writes of one setting overlap.
func (o *operator) setSharedMode(ctx context.Context) {
	if o.DrawBool(0.3) {
		o.writeWithNewKey(ctx, Setting{o.getSharedScope(), seeded.DrawElement(o.Random, valueAutomatic, valueAdvisory, valueSupplyOnly, valueDisabled)}.buildRequest())
	}
}

// readSettings asks a random replica.
func (o *operator) readSettings(ctx context.Context) {
	o.target = o.IntN(o.api.ReplicaCount())
	o.callOnce(ctx, Request{Method: GetSettings}, attemptTimeout)
}

// reviewPlans approves some of the newly proposed plans at once, and some at the next
// review, by when they may have changed. A few approvals name a version that is too low.
func (o *operator) reviewPlans(ctx context.Context) {
	call := o.callOnce(ctx, Request{Method: ListPlans, AfterVersion: o.plansVersion}, attemptTimeout)
	due := o.deferredPlans
	o.plansVersion, o.deferredPlans = max(o.plansVersion, call.Version), nil
	for _, plan := range call.Plans {
		if o.DrawBool(0.1) {
			plan.Version--
		}
		if o.DrawBool(0.3) {
			due = append(due, plan)
		} else if o.DrawBool(0.3) {
			o.deferredPlans = append(o.deferredPlans, plan)
		}
	}
	for _, plan := range due {
		o.write(ctx, Request{Method: DecidePlan, Key: o.createKey(), Plan: &plan})
	}
}
