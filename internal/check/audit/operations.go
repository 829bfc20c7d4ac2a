package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// The values of a set_mode event that differ from "no automatic move at all".
const (
	modeAutomatic  = "automatic"
	modeAdvisory   = "advisory"
	modeSupplyOnly = "supply_only"
)

// write is the API write of an operator event. Its times are forever if it was not sent, or not answered.
type write struct {
	sentAt, answeredAt time.Duration
	isAccepted         bool
	// hasNoEffect: it was refused, and was not one of several that the event made.
	hasNoEffect bool
	// version is that of the answer, or 0 if the trace has none.
	version uint64
	// plan is the id of the plan that it started or approved, or "" if the trace has none.
	plan string
}

// mayPrecede reports whether the write may have taken effect by time t.
func (w *write) mayPrecede(t time.Duration) bool { return w.sentAt <= t && !w.hasNoEffect }

func (w *write) getAcceptanceTime() time.Duration {
	if w.isAccepted {
		return w.answeredAt
	}
	return forever
}

// operations lists what operators have restricted, and when. For blocking, a
// restriction counts from its request, since an unanswered write may take
// effect, and ends only with an accepted write.
type operations struct {
	// writes is indexed like the scenario's events.
	writes []write
	// eventsByAction lists the operator events that happened.
	eventsByAction map[string][]int
	closingStopped intervalSet
	allowances     sourceTable[allowance]
	// acceptedAllowances decides which closes broke promise 3.
	acceptedAllowances sourceTable[*restriction]
	// gridStops lists when a loss of the transmission grid has certainly stopped automatic closing.
	gridStops intervalSet
	// wrongForecast lists, by forecastError, when the supervisor's forecast may differ from the profile.
	wrongForecast [2]intervalSet
	// notRestored and notSupplying list, for each feeder, when its mode forbids
	// restoring its segments, and backing up other feeders.
	notRestored, notSupplying []intervalSet

	// releases holds those of release_hold events, and those of follow_advice.
	releases []release
	marks    []positionMark
	steps    []*orderStep
	// isMovedByEvent marks the switches that a manual_switch event names.
	isMovedByEvent map[grid.SwitchIndex]bool
	// closePlannedAt is when a plan with a close of the switch was last seen.
	closePlannedAt map[grid.SwitchIndex]time.Duration

	// repairAnswers lists, by bus, when the report of a repair event was answered.
	repairAnswers map[string][]time.Duration
	// sightings lists the records of each plan, by its id.
	sightings map[string][]*trace.Record

	// restrictions and returns decide which automatic moves were forbidden. returns is in order of the answers.
	restrictions []*restriction
	returns      []returnRequest
}

func (t *timeline) addOperations(d *runData) {
	t.operations = operations{
		writes: make([]write, len(d.scenario.Events)), eventsByAction: map[string][]int{},
		notRestored: make([]intervalSet, len(d.model.Feeders)), notSupplying: make([]intervalSet, len(d.model.Feeders)),
		allowances:         make(sourceTable[allowance], len(d.model.Sources)),
		acceptedAllowances: make(sourceTable[*restriction], len(d.model.Sources)),
		isMovedByEvent:     map[grid.SwitchIndex]bool{},
		closePlannedAt:     map[grid.SwitchIndex]time.Duration{},
		sightings:          map[string][]*trace.Record{},
		repairAnswers:      map[string][]time.Duration{},
	}
	t.collectWrites(d)
	o := &t.operations
	o.collectMarks(d)
	for index := range d.scenario.Events {
		switch event := &d.scenario.Events[index]; {
		case t.eventStarts[index] == forever:
		case event.Type == scenario.Repair, event.Action == scenario.ActionReturnToNormal:
			t.addReturn(d, event, o.writes[index])
		case event.Type == scenario.ManualSwitch:
			o.addManualEvent(d.model, event)
		case event.Action == scenario.ActionTagSwitch:
			period := t.getScheduledInterval(index, event)
			o.addRestriction(d, index, event, period.end)
			for _, target := range event.ResolveSwitches(d.model) {
				t.editSwitch(target).addRestriction(period)
			}
		case event.Action == scenario.ActionOpenOrder:
			o.addRestriction(d, index, event, t.getScheduledInterval(index, event).end)
		case event.Action == scenario.ActionStopClosing:
			o.closingStopped = unite(o.closingStopped, []interval{o.addSetting(d, index, scenario.ActionResumeClosing)})
		case event.Action == scenario.ActionSetAllowance && event.KW != nil && !o.writes[index].hasNoEffect:
			o.allowances.addValue(d.model, event, allowance{o.addSetting(d, index, scenario.ActionSetAllowance), event})
		case event.Action == scenario.ActionSetForecast && event.Factor != 0 && event.Factor != 1:
			direction := forecastTooLow
			if event.Factor > 1 {
				direction = forecastTooHigh
			}
			o.wrongForecast[direction] = unite(o.wrongForecast[direction], []interval{o.findWrongForecastPeriod(d, index)})
		case event.Action == scenario.ActionSetMode && event.Mode != modeAutomatic:
			t.addMode(d, event, o.addSetting(d, index, scenario.ActionSetMode))
		}
	}
	slices.SortFunc(o.returns, func(a, b returnRequest) int { return compareAnswerTimes(&a.write, &b.write) })
}

func (t *timeline) collectWrites(d *runData) {
	o := &t.operations
	for index, start := range t.eventStarts {
		o.writes[index] = write{sentAt: start, answeredAt: forever}
		if event := &d.scenario.Events[index]; event.Type == scenario.Operator && start != forever {
			o.eventsByAction[event.Action] = append(o.eventsByAction[event.Action], index)
		}
	}
	for _, index := range o.eventsByAction[scenario.ActionReleaseHold] {
		o.releases = append(o.releases, release{&o.writes[index], d.model.GetSegmentOfBus(d.scenario.Events[index].Bus)})
	}
	for i := range d.records {
		switch record := &d.records[i]; record.Type {
		case trace.TypeOperator:
			w := &o.writes[record.Event]
			w.sentAt, w.answeredAt, w.version, w.isAccepted = record.SentT, record.T, record.Version, !record.Refused
			w.plan = record.ID
			w.hasNoEffect = record.Refused && len(d.scenario.Events[record.Event].Switches) <= 1
		case trace.TypeRepairReported:
			if record.SentT == 0 { // Only the record of a patrol, which requests no return, has SentT.
				o.repairAnswers[record.Bus] = append(o.repairAnswers[record.Bus], record.T)
			}
		case trace.TypeAttested:
			w := &write{sentAt: record.SentT, answeredAt: record.T, isAccepted: true}
			o.releases = append(o.releases, release{w, d.model.GetSegmentOfBus(record.Bus)})
		case trace.TypePlan:
			o.addSighting(d.model, record)
		}
	}
}

func (o *operations) addSighting(model *grid.Model, plan *trace.Record) {
	o.sightings[plan.ID] = append(o.sightings[plan.ID], plan)
	for _, step := range plan.Steps {
		if step.Position == trace.Closed {
			o.closePlannedAt[model.SwitchByID[step.Switch]] = plan.T
		}
	}
}

func (o *operations) addRestriction(d *runData, index int, event *scenario.Event, mayEndAt time.Duration) {
	switch x := (&restriction{&o.writes[index], event, mayEndAt}); {
	case !x.isAccepted:
	case event.Action == scenario.ActionSetAllowance:
		o.acceptedAllowances.addValue(d.model, event, x)
	default:
		o.restrictions = append(o.restrictions, x)
	}
}

// addSetting records the restriction of an event that lasts until an event with
// replacingAction and the same scope. It returns when the setting may be in force.
func (o *operations) addSetting(d *runData, index int, replacingAction string) interval {
	event, own := &d.scenario.Events[index], &o.writes[index]
	period, mayEndAt, inForceAt := interval{own.sentAt, forever}, forever, own.sentAt
	if own.isAccepted {
		inForceAt = own.answeredAt
	}
	for _, other := range o.eventsByAction[replacingAction] {
		w, scope := &o.writes[other], &d.scenario.Events[other]
		if other == index || scope.Feeder != event.Feeder || scope.Substation != event.Substation ||
			!slices.Equal(scope.Sources, event.Sources) {
			continue
		}
		// Writes that overlap in time may commit in either order.
		if w.sentAt >= inForceAt {
			period.end = min(period.end, w.getAcceptanceTime())
		}
		if w.answeredAt >= own.sentAt {
			mayEndAt = min(mayEndAt, w.sentAt)
		}
	}
	o.addRestriction(d, index, event, mayEndAt)
	return period
}

// coversFeeder reports whether a set_mode event applies to the feeder, which may be None.
func coversFeeder(model *grid.Model, event *scenario.Event, index grid.FeederIndex) bool {
	if index == grid.None {
		return false
	}
	feeder := &model.Feeders[index]
	substation := &model.Substations[model.Sources[feeder.Source].Substation]
	return (event.Feeder == "" || event.Feeder == feeder.ID) && (event.Substation == "" || event.Substation == substation.ID)
}

func (t *timeline) addMode(d *runData, event *scenario.Event, period interval) {
	o := &t.operations
	for index := range grid.FeederIndex(len(d.model.Feeders)) {
		if !coversFeeder(d.model, event, index) {
			continue
		}
		o.notRestored[index] = unite(o.notRestored[index], []interval{period})
		if event.Mode != modeSupplyOnly {
			o.notSupplying[index] = unite(o.notSupplying[index], []interval{period})
		}
		boundaries := []grid.SwitchIndex{d.model.Feeders[index].Breaker} // If it is normally open, no segment has it.
		for _, segment := range d.model.Feeders[index].Segments {
			boundaries = append(boundaries, d.model.Segments[segment].Switches...)
		}
		for _, boundary := range boundaries {
			feeders := d.model.ListSwitchFeeders(boundary)
			if event.Mode != modeSupplyOnly || feeders[grid.From] == feeders[grid.To] {
				t.editSwitch(boundary).addRestriction(period)
			} else { // A supply-only feeder's tie may be closed, but not opened.
				t.editSwitch(boundary).addRestriction(d.history.findClosedWithin(boundary, period)...)
			}
		}
	}
}

// scheduleOperations sets the replay's timers for operator events.
func (r *replay) scheduleOperations() {
	for _, stop := range r.timeline.operations.closingStopped {
		r.setTimer(stop.start, r.notifyAll)
	}
	for _, x := range r.timeline.operations.releases {
		r.setTimer(x.sentAt, func() { r.releaseSourceLoss(x.segment) })
		r.setTimer(x.getAcceptanceTime(), func() { r.releaseHolds(x.segment, x.sentAt) })
	}
	for index := range r.scenario.Events {
		switch event, w := &r.scenario.Events[index], &r.timeline.operations.writes[index]; {
		case event.Action == scenario.ActionOperateSwitch:
			for _, target := range event.ResolveSwitches(r.model) {
				r.operatorRequests[target] = append(r.operatorRequests[target], index)
				r.setTimer(w.getAcceptanceTime(), func() { r.handleOpenRequest(target) })
			}
		case event.Action == scenario.ActionApprovePlan && !w.hasNoEffect:
			r.setTimer(w.sentAt, func() { r.addApproval(event, w) })
		case event.Action == scenario.ActionAbortPlan, event.Action == scenario.ActionRejectPlan:
			r.setTimer(w.getAcceptanceTime(), func() { r.holdRefusedPlan(event, w.sentAt) })
		case event.Action == scenario.ActionMarkSwitch && event.Mode == "indicator_bad" && !w.hasNoEffect:
			r.setTimer(w.sentAt, func() {
				for _, target := range event.ResolveSwitches(r.model) {
					r.badIndicators = append(r.badIndicators, indicatorMark{target, r.findIndicatorMarkEnd(target, w)})
				}
				r.notifyAll()
			})
		case event.Action == scenario.ActionReportRepair && !w.hasNoEffect:
			r.scheduleReport(r.model.GetSegmentOfBus(event.Bus), w)
		case event.Action == scenario.ActionSetAllowance && len(event.Sources) > 0 && r.isWidespreadLoss:
			notify := func() { r.notifySourceLoad(r.model.SourceByID[event.Sources[0]]) }
			r.setTimer(w.sentAt, notify)
			r.setTimer(w.getAcceptanceTime(), notify)
		case event.Action == scenario.ActionSetMode, event.Action == scenario.ActionStopClosing, event.Action == scenario.ActionResumeClosing,
			event.Action == scenario.ActionSetForecast, event.Action == scenario.ActionSetAllowance:
			r.setTimer(w.sentAt, r.notifyAll)
			r.setTimer(w.getAcceptanceTime(), r.notifyAll)
		}
	}
}
