package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// A segment takes the incident of a dead neighbour on the assumption that both lost supply together, often before its
// own switches have reported. This file moves it to another incident once their records disprove that.

// interval bounds a loss of supply on the local clock.
type interval struct{ after, before time.Duration }

func (a interval) overlaps(b interval) bool {
	return max(a.after, b.after) <= min(a.before, b.before)+lateReportAge
}

// sharedLoss is a loss of supply that several segments are assumed to share.
type sharedLoss struct {
	interval
	// boundedAt is the local time at which interval was last set.
	boundedAt time.Duration
	incident  uint64
	// splits holds the other losses that its segments have proved to have.
	splits []*sharedLoss
}

// boundLoss bounds the start of the outage in which the records of segment end. isDated is false if they show none.
func (o *Observer) boundLoss(e *estimate.Estimate, segment grid.SegmentIndex) (bounds interval, isDated bool) {
	s := e.Timeline.GetSegment(segment)
	bounds = interval{o.Times[segment].LostAfter, o.Now}
	for _, t := range s.Terminals {
		if start := t.FindPhaseStart(s.Phase); start >= 0 && timeline.IsDeadPhase(s.Phase) {
			age := t.CompleteUntil - t.Events[start].Time
			bounds.before, isDated = min(bounds.before, o.Now-age+fieldlink.GetMaxDrift(age)), true
		}
	}
	return bounds, isDated
}

// getSharedLoss returns the loss of a dead segment. One that shares none yet gets its own.
func (o *Observer) getSharedLoss(segment grid.SegmentIndex) *sharedLoss {
	incident := o.Draft.Segment(segment).Incident
	if loss := o.sharedLosses.Get(segment); loss == nil || loss.incident != incident {
		o.sharedLosses.Set(segment, &sharedLoss{incident: incident})
	}
	return o.sharedLosses.Get(segment)
}

// isCurrent reports that loss has been dated, and that the local clock cannot have stopped since.
func (o *Observer) isCurrent(loss *sharedLoss) bool {
	return loss.boundedAt > max(0, o.Links.Clocks.WallJumpedAt)
}

// shareLoss notes that segment takes incident from one of members, if that is dead.
func (o *Observer) shareLoss(segment grid.SegmentIndex, members []grid.SegmentIndex, incident uint64) {
	if index := slices.IndexFunc(members, func(member grid.SegmentIndex) bool {
		return member != segment && o.Draft.Segment(member).Incident == incident
	}); index >= 0 {
		o.sharedLosses.Set(segment, o.getSharedLoss(members[index]))
	}
}

// refileOutages follows the recording of the supply of s.
func (o *Observer) refileOutages(s *sectionSupply) {
	for _, segment := range s.stillDead {
		if slices.Contains(s.ended, segment) {
			o.sharedLosses.Set(segment, nil) // Its present outage is not the one that it shared.
		}
	}
	// The segments that were dead before date a loss first, so they keep its incident.
	for _, segment := range slices.Concat(s.stillDead, s.changed) {
		record := o.Draft.Segment(segment)
		if !record.Dead || record.Origin == statepb.Origin_ORIGIN_SOURCE || o.Draft.Laterals.Contains(segment) {
			continue
		}
		bounds, isDated := o.boundLoss(s.estimate, segment)
		if !isDated || record.UnconfirmedOutageCount > 1 { // With a higher count, its records end in an earlier outage.
			continue
		}
		if bounds.after > bounds.before { // Its switches disagree on which outage this is, as after shots that one missed.
			continue
		}
		loss := o.getSharedLoss(segment)
		if !o.isCurrent(loss) {
			loss.interval = bounds
		}
		if !loss.overlaps(bounds) {
			loss = o.splitLoss(loss, segment, bounds)
			o.moveToLoss(s.estimate, segment, loss)
		}
		loss.interval = interval{max(loss.after, bounds.after), min(loss.before, bounds.before)}
		loss.boundedAt = o.Now
	}
}

// refileEndedOutage returns the incident of an outage of segment that its records date only after its end, and earlier
// than the log did. That is the assumed one, unless only the outages of another on its feeder began at that time.
func (o *Observer) refileEndedOutage(segment grid.SegmentIndex, assumed outageStart) uint64 {
	incident, feeder := assumed.incident, o.Model.Segments[segment].Feeder
	if feeder == grid.None {
		return incident
	}
	for _, other := range o.Model.Feeders[feeder].Segments {
		record := o.Draft.Segment(other)
		last := outageStart{record.LastInterruption.GetIncident(), record.LastInterruption.GetStartWallMs()}
		if record.Dead {
			last = outageStart{state.GetIncident(record), state.GetOutageStartMS(record)}
		}
		if other != segment && last.incident != 0 && areClose(last.startMS, assumed.startMS) {
			if incident = last.incident; incident == assumed.incident {
				break
			}
		}
	}
	return incident
}

// splitLoss returns the loss of segment, whose bounds exclude the one that it was assumed to share.
func (o *Observer) splitLoss(assumed *sharedLoss, segment grid.SegmentIndex, bounds interval) *sharedLoss {
	candidates := slices.Clone(assumed.splits)
	for _, member := range o.Walker.WalkClosed(o.Draft.MayBeClosed, segment).Segments {
		if loss := o.sharedLosses.Get(member); loss != nil && o.Draft.IsDead(member) && loss.after != state.Never {
			candidates = append(candidates, loss)
		}
	}
	for index, loss := range candidates {
		if o.isCurrent(loss) && loss.overlaps(bounds) {
			if index >= len(assumed.splits) { // An isolating open may hide it from the next segment.
				assumed.splits = append(assumed.splits, loss)
			}
			return loss
		}
	}
	split := &sharedLoss{interval: bounds, incident: o.findSequenceIncident(segment)}
	if split.incident == 0 {
		split.incident = o.Draft.AllocateID()
	}
	assumed.splits = append(assumed.splits, split)
	return split
}

// moveToLoss files the outage of segment, and of those that it represents, under the incident of loss.
func (o *Observer) moveToLoss(e *estimate.Estimate, segment grid.SegmentIndex, loss *sharedLoss) {
	earlier := o.Draft.Segment(segment).Incident
	for member := range o.iterateRepresented(e, segment) {
		if o.Draft.Segment(member).Incident == earlier {
			o.sharedLosses.Set(member, loss)
			o.Draft.UpdateSegment(member, func(record *statepb.Segment) { record.Incident = loss.incident })
			o.shareOutageCause(member)
			o.WakeSegment(member)
		}
	}
}
