package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// Real devices around one segment need not count the same outages, since a dip can take only some of them under their
// threshold. The next loss of one that missed it would get the number of that dip, and pass for an outage that has
// ended. So its record restarts with its neighbours' numbers before it logs anything more.

// alignmentDelay is how long a switch may lack an outage before it is polled. Its own report is usually due by then.
const alignmentDelay = time.Second

// getLoggedPhase returns the last phase of segment in the record of sw, or timeline.Unmeasured.
func (o *Observer) getLoggedPhase(sw grid.SwitchIndex, segment grid.SegmentIndex) int {
	record := timeline.Switch{SwitchRecord: timeline.SwitchRecord{Observation: *o.Draft.Observation(sw)}}
	return timeline.Terminal{Switch: &record, Side: o.Model.Switches[sw].SideOf(segment)}.GetLastPhase()
}

// lacksOutage reports that the record of sw ends in a supply of segment, and that another has a later supply.
func (o *Observer) lacksOutage(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	if !o.Model.Switches[sw].LatchedFlags || o.Model.Segments[segment].Source != grid.None {
		return false
	}
	phase := o.getLoggedPhase(sw, segment)
	return phase != timeline.Unmeasured && timeline.IsLivePhase(phase) &&
		slices.ContainsFunc(o.Draft.Laterals.ListOuterSwitches(o.Model, segment), func(other grid.SwitchIndex) bool {
			return o.getLoggedPhase(other, segment) >= phase+2
		})
}

// hasMissedOutage reports that sw has kept the voltage of a side until after the end of an outage that it lacks.
func (o *Observer) hasMissedOutage(sw grid.SwitchIndex, link *telemetry.Link) bool {
	for side, segment := range o.Model.Switches[sw].Segments {
		if !o.lacksOutage(sw, segment) || !o.IsStatusDated(sw) {
			continue
		}
		liveUntil, nextSequence := link.Status.Time, o.Draft.Switch(sw).Sequence+1
		for _, event := range link.Events {
			if event.Sequence != nextSequence {
				continue
			} else if !event.Live[side] {
				liveUntil, nextSequence = event.Time, link.Status.Sequence+1
				break
			}
			nextSequence++
		}
		l := o.NewTimeline()
		returnedAt := l.DatePhase(l.GetSegment(segment), o.getLoggedPhase(sw, segment)+2)
		liveAt := link.SampledAfter - telemetry.Lengthen(link.Status.Time-liveUntil) -
			switchio.GetGroupWindow(o.Settings.SenseTime)
		if nextSequence > link.Status.Sequence && l.IsBefore(returnedAt, timeline.NewLogInstant(o.Draft.LogTime(liveAt))) {
			return true
		}
	}
	return false
}

// watchAlignment schedules the review of each switch that lacks an outage of a side of sw.
func (o *Observer) watchAlignment(sw grid.SwitchIndex) {
	if !o.Model.Switches[sw].LatchedFlags {
		return
	}
	for _, segment := range o.Model.Switches[sw].Segments {
		for _, other := range o.Draft.Laterals.ListOuterSwitches(o.Model, segment) {
			if o.lacksOutage(other, segment) && !o.Contacts.IsSilent(other) {
				o.alignments.Schedule(other, o.Now+alignmentDelay+o.Settings.SenseTime)
			}
		}
	}
}

// reviewAlignment polls sw for as long as it lacks an outage.
func (o *Observer) reviewAlignment(sw grid.SwitchIndex) {
	sides := o.Model.Switches[sw].Segments
	if slices.ContainsFunc(sides[:], func(side grid.SegmentIndex) bool { return o.lacksOutage(sw, side) }) {
		o.Contacts.RequestStatus(sw, 0, false)
		o.RecordStatus(sw)
	}
}

// mayRestartRecord reports that sw has been sampled since the last change of segment. A real device beyond a bolted
// fault senses none of its shots. Its record is kept until it has shown that no current passed it in those, or
// in a close that is under way, and until its far side has been judged by it.
func mayRestartRecord(t *termView, sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	sampledAfter, changedBefore := t.Links.Link(sw).SampledAfter, t.Times[segment].ChangedBefore
	if !t.Model.Switches[sw].LatchedFlags {
		return sampledAfter > changedBefore
	}
	isClosing := func(other grid.SwitchIndex) bool {
		return other != sw && t.Draft.Switch(other).Pending.GetClose() && !t.Contacts.IsSilent(other)
	}
	farVerdict := t.Draft.Segment(t.Model.Switches[sw].Across(segment)).Restriction.GetCounted()
	return sampledAfter > changedBefore+2*switchio.GetGroupWindow(t.Settings.SenseTime) &&
		farVerdict != statepb.Restriction_VERDICT_PENDING &&
		!slices.ContainsFunc(t.Draft.Laterals.ListOuterSwitches(t.Model, segment), isClosing) &&
		t.FindAwaitedLockout(segment) == grid.None
}
