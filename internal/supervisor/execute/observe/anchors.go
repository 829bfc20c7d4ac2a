package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/switchio"
)

// A status with no event is not logged, yet its anchors can prove an order of past events that those of the next status
// do not. If a verdict depends on them, they are logged, so that the proof outlasts the status and the leader.

// anchorCheckDelay is the time from a segment's latest event to its first check. The reports of that time log their own anchors.
const anchorCheckDelay = time.Second

// ScheduleAnchorChecks follows a new status of sw.
func (o *Observer) ScheduleAnchorChecks(sw grid.SwitchIndex) {
	if o.completesEventAfterSilence(sw) {
		o.putObservation(sw, estimate.Observation{CompleteUntil: o.Links.Link(sw).Status.Time}, false)
		o.WakeSwitch(sw)
	}
	for _, segment := range o.Model.Switches[sw].Segments {
		// If every switch has reported the loss, the outage numbers match the losses, and only a failed test needs the clocks.
		mayLackLoss := func(other grid.SwitchIndex) bool {
			events := o.Draft.Observation(other).Events
			return o.Contacts.IsSilent(other) || len(events) > 0 && findPresentLoss(events, o.Model.Switches[other].SideOf(segment)) == 0
		}
		switches := o.Draft.Laterals.ListOuterSwitches(o.Model, segment)
		if o.Draft.IsDead(segment) &&
			(len(o.Draft.FailedTestsOf(segment)) > 0 || slices.ContainsFunc(switches, mayLackLoss)) {
			dueAt := o.Now + o.GetBackoff([]grid.SegmentIndex{segment})
			o.anchorChecks.Schedule(segment, max(dueAt, o.Times[segment].ChangedBefore+anchorCheckDelay))
		}
	}
}

func (o *Observer) recordDecisiveAnchors(segment grid.SegmentIndex) {
	for _, sw := range o.NewEstimate().ListDecisiveAnchors(segment) {
		o.Counters["decisive_anchors_logged"]++
		// The anchors that putObservation adds allow for the drift since the status arrived, so they may not give the same proof.
		link := o.Links.Link(sw)
		arrival := slices.DeleteFunc(o.AppendStatusAnchors(nil, sw, link.ReceivedAt), func(anchor estimate.Anchor) bool { return !anchor.IsArrival })
		o.putObservation(sw, estimate.Observation{CompleteUntil: link.Status.Time, Anchors: arrival}, false)
		o.RecheckSwitch(sw)
	}
}

// completesEventAfterSilence reports that sw has been silent since its last event, and that only an unlogged status proves that
// nothing more was sensed together with that event. That can divide a section, and so change a verdict outside those of sw.
func (o *Observer) completesEventAfterSilence(sw grid.SwitchIndex) bool {
	logged := o.Draft.Observation(sw)
	if len(logged.Events) < 2 || o.Contacts.GetSilentSince(sw) <= o.Since || !o.IsLogged(sw) {
		return false
	}
	groupEnd := logged.Events[len(logged.Events)-1].Time + switchio.GetGroupWindow(o.Settings.SenseTime)
	return logged.CompleteUntil <= groupEnd && o.Links.Link(sw).Status.Time-groupEnd > o.Now-o.Contacts.GetSilentSince(sw)
}
