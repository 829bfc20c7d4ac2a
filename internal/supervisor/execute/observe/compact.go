package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

const (
	// compactionDelay is how long events are kept once both sides of their switch have had lasting supply.
	// Late reports of the same trips are matched against them meanwhile.
	compactionDelay = 20 * time.Second
	// maxCompactionsPerStep bounds the work of one step.
	maxCompactionsPerStep = 16
	// A switch beside a lasting outage keeps maxEventCount events before it drops those of its other side.
	maxEventCount = 64
)

// compactEvents drops the events of sw that no estimate needs any more. What they showed is unknown afterwards.
func (o *Observer) compactEvents(sw grid.SwitchIndex) {
	sides, e := o.Model.Switches[sw].Segments, o.NewEstimate()
	if o.IsDeadSwitch(sw) {
		return
	}
	changedBefore := max(o.Times[sides[grid.From]].ChangedBefore, o.Times[sides[grid.To]].ChangedBefore)
	if o.Now < changedBefore+compactionDelay || slices.ContainsFunc(sides[:], func(segment grid.SegmentIndex) bool {
		return !o.Draft.IsDead(segment) && (len(o.Draft.FailedTestsOf(segment)) > 0 || !e.IsSettled(segment))
	}) {
		o.compactions.Schedule(sw, o.Now+compactionDelay)
		return
	}
	observation, dead := *o.Draft.Observation(sw), slices.IndexFunc(sides[:], o.Draft.IsDead)
	events := observation.Events
	switch {
	case !o.Model.Switches[sw].Remote && dead < 0 && o.Draft.Switch(sw).Inferred != nil:
		o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Inferred = nil })
	case !o.IsLogged(sw) || o.Contacts.IsSilent(sw):
	case e.IsMisaligned(sw):
		o.startRecord(sw)
	case dead < 0 && len(events) > 1:
		o.putObservation(sw, estimate.Observation{Events: events[len(events)-1:], CompleteUntil: o.Links.Link(sw).Status.Time}, true)
	case len(events) > maxEventCount:
		// The dead side's loss, and the moves since, are all before the switch's last move.
		last := len(events) - 1
		for last > 0 && events[last].Closed == events[last-1].Closed && events[last].Live[dead] == events[last-1].Live[dead] {
			last--
		}
		if keptCount := last + maxEventCount/8; keptCount < len(events)-1 {
			observation.Events = append(slices.Clip(events[:keptCount]), events[len(events)-1])
			o.Draft.PutObservation(sw, observation, true)
		}
	}
}
