package audit

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// The values of a set_mode event that differ from "no automatic move at all".
const (
	modeAutomatic  = "automatic"
	modeSupplyOnly = "supply_only"
)

// operations lists what operators have restricted, and when. A restriction
// counts from its request, since an unanswered write may take effect, and ends
// only with an accepted write.
type operations struct {
	// acceptedAt is when each operator event's write was accepted, or forever.
	acceptedAt     []time.Duration
	closingStopped intervalSet
	// notRestored and notSupplying list, for each feeder, when its mode forbids
	// restoring its segments, and backing up other feeders.
	notRestored, notSupplying []intervalSet
	// tags lists each segment's tag events, by schedule.
	tags map[grid.SegmentIndex]intervalSet
}

func (t *timeline) addOperations(d *runData) {
	o := &t.operations
	o.acceptedAt = make([]time.Duration, len(d.scenario.Events))
	for i := range o.acceptedAt {
		o.acceptedAt[i] = forever
	}
	for i := range d.records {
		if record := &d.records[i]; record.Type == trace.TypeOperator && !record.Refused {
			o.acceptedAt[record.Event] = record.T
		}
	}
	o.notRestored, o.notSupplying = make([]intervalSet, len(d.model.Feeders)), make([]intervalSet, len(d.model.Feeders))
	o.tags = map[grid.SegmentIndex]intervalSet{}
	for index := range d.scenario.Events {
		switch event := &d.scenario.Events[index]; {
		case t.eventStarts[index] == forever:
		case event.Type == scenario.Tag:
			segment := d.model.GetSegmentOfBus(event.Bus)
			o.tags[segment] = unite(o.tags[segment], []interval{t.getScheduledInterval(index, event)})
		case event.Action == scenario.ActionTagSwitch:
			for _, target := range event.ResolveSwitches(d.model) {
				t.switches[target].addRestriction(t.getScheduledInterval(index, event))
			}
		case event.Action == scenario.ActionStopClosing:
			period := t.findUntilReplaced(d, index, func(e *scenario.Event) bool { return e.Action == scenario.ActionResumeClosing })
			o.closingStopped = unite(o.closingStopped, []interval{period})
		case event.Action == scenario.ActionSetMode && event.Mode != modeAutomatic:
			t.addMode(d, event, t.findUntilReplaced(d, index, func(e *scenario.Event) bool {
				return e.Action == scenario.ActionSetMode && e.Feeder == event.Feeder && e.Substation == event.Substation
			}))
		}
	}
}

// findUntilReplaced returns the period from an operator event's request until
// the first replacing write that was accepted no earlier than the event's own.
func (t *timeline) findUntilReplaced(d *runData, index int, replaces func(*scenario.Event) bool) interval {
	period := interval{t.eventStarts[index], forever}
	inForceAt := t.operations.acceptedAt[index]
	if inForceAt == forever {
		inForceAt = period.start
	}
	for other, acceptedAt := range t.operations.acceptedAt {
		// Writes that overlap in time may commit in either order, so the other must start later.
		if other != index && t.eventStarts[other] >= inForceAt && replaces(&d.scenario.Events[other]) {
			period.end = min(period.end, acceptedAt)
		}
	}
	return period
}

func (t *timeline) addMode(d *runData, event *scenario.Event, period interval) {
	o := &t.operations
	for index := range d.model.Feeders {
		feeder := &d.model.Feeders[index]
		substation := &d.model.Substations[d.model.Sources[feeder.Source].Substation]
		if (event.Feeder != "" && event.Feeder != feeder.ID) || (event.Substation != "" && event.Substation != substation.ID) {
			continue
		}
		o.notRestored[index] = unite(o.notRestored[index], []interval{period})
		if event.Mode != modeSupplyOnly {
			o.notSupplying[index] = unite(o.notSupplying[index], []interval{period})
		}
		for _, segment := range feeder.Segments {
			for _, boundary := range d.model.Segments[segment].Switches {
				other := d.model.Segments[d.model.Switches[boundary].Across(segment)].Feeder
				isTieToOtherFeeder := other != grid.None && other != grid.FeederIndex(index)
				if event.Mode != modeSupplyOnly || !isTieToOtherFeeder {
					t.switches[boundary].addRestriction(period)
				} else { // A supply-only feeder's tie may be closed, but not opened.
					t.switches[boundary].addRestriction(d.history.findClosedWithin(boundary, period)...)
				}
			}
		}
	}
}
