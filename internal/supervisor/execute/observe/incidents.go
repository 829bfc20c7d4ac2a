package observe

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/origin"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// assignIncident returns the incident of the loss of voltage with which the present outage of segment began.
// The loss time of segment must be set.
//
// The segments that lost voltage with it may include some that are still logged as dead from an earlier outage, since a
// close was picking them up. Their incident applies only if that close may have energized its fault again.
func (o *Observer) assignIncident(e *estimate.Estimate, segment grid.SegmentIndex) uint64 {
	if incident := o.findSequenceIncident(segment); incident != 0 {
		o.Times[segment].AssignedAt = o.Now
		return incident
	}
	if neighbour := o.findNeighbourWithSameLoss(e, segment); neighbour != grid.None {
		incident := o.Draft.Segment(neighbour).Incident
		o.shareLoss(segment, []grid.SegmentIndex{neighbour}, incident)
		o.Times[segment].AssignedAt = o.Now
		return incident
	}
	trip := o.getTripFinder(e).ListTripSegments(segment)
	slices.Sort(trip)
	listJoined := func(conducts func(grid.SwitchIndex) bool) []grid.SegmentIndex {
		return o.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
			_, isInTrip := slices.BinarySearch(trip, far)
			// A switch may report the loss together with its own isolating open.
			return isInTrip && (conducts(sw) || slices.Contains(o.MovedSwitches, sw))
		}, segment).Segments
	}
	var incident uint64
	joined := slices.DeleteFunc(listJoined(o.Draft.IsClosed),
		func(member grid.SegmentIndex) bool { return o.wasAssignedBeforeLoss(member, segment) })
	for _, member := range joined {
		incident = max(incident, o.Draft.Segment(member).Incident)
		// The loss of segment may be reported after the restoration of member.
		if record := o.Draft.Segment(member); !record.Dead && !e.IsDead(member) &&
			o.Times[segment].LostAfter != state.Never {
			incident = max(incident, record.PreviousIncident)
		}
	}
	if incident == 0 {
		joined = listJoined(o.Draft.MayBeClosed)
		incident = o.findIncidentAcrossCloses(joined, segment)
	}
	if incident != 0 {
		o.shareLoss(segment, joined, incident)
	} else if !o.hasHadUnloggedSupply(e, segment) {
		incident = o.findEnergizedIncident(listJoined(func(sw grid.SwitchIndex) bool {
			return o.Draft.MayBeClosed(sw) && (!o.Draft.Switch(sw).Pending.GetClose() || !o.Links.HasLineTest(sw))
		}))
	}
	if incident == 0 {
		incident = o.findShotIncident(e, segment)
	}
	if incident == 0 {
		incident = o.findInferredIncident(e, segment)
	}
	if incident == 0 {
		incident = o.Draft.AllocateID()
	}
	o.Times[segment].AssignedAt = o.Now
	return incident
}

// findInferredIncident returns, for a segment whose own switches show no loss, the incident that a joined one has got
// in this step, or 0. An open mark cuts off a whole section before any report does.
func (o *Observer) findInferredIncident(e *estimate.Estimate, segment grid.SegmentIndex) uint64 {
	if o.Draft.IsDead(segment) || timeline.IsDeadPhase(e.Timeline.GetSegment(segment).Phase) {
		return 0
	}
	for _, member := range o.Walker.WalkClosed(o.Draft.IsClosed, segment).Segments {
		if record := o.Draft.Segment(member); record.Dead && o.Times[member].AssignedAt == o.Now {
			o.shareLoss(segment, []grid.SegmentIndex{member}, record.Incident)
			return record.Incident
		}
	}
	return 0
}

// getTripFinder returns one Finder for all the segments of e, so that each trip is collected once.
func (o *Observer) getTripFinder(e *estimate.Estimate) *origin.Finder {
	if o.tripFinder == nil || o.tripFinder.Timeline != e.Timeline {
		o.tripFinder = newOriginFinder(o.termView, e.Timeline, nil)
	}
	return o.tripFinder
}

// findNeighbourWithSameLoss returns, for a segment whose loss only others have reported, a joined one that has just got
// its incident for that loss. Otherwise it returns grid.None. Most of a large outage is logged from its first report.
func (o *Observer) findNeighbourWithSameLoss(e *estimate.Estimate, segment grid.SegmentIndex) grid.SegmentIndex {
	s, lostAfter := e.Timeline.GetSegment(segment), o.Times[segment].LostAfter
	if timeline.IsDeadPhase(s.Phase) || lostAfter == state.Never || o.Draft.IsDead(segment) {
		return grid.None
	}
	for _, t := range s.Terminals {
		far := t.GetFarSegment()
		if times := &o.Times[far]; o.Draft.IsClosed(t.Index) && o.Draft.IsDead(far) && times.AssignedAt == o.Now &&
			times.LostAfter == lostAfter {
			return far
		}
	}
	return grid.None
}

// hasHadUnloggedSupply reports that segment is still logged as dead, and that the supply before its latest loss has
// outlasted a trip. So no earlier fault in it has caused that loss.
func (o *Observer) hasHadUnloggedSupply(e *estimate.Estimate, segment grid.SegmentIndex) bool {
	s := e.Timeline.GetSegment(segment)
	return o.Draft.IsDead(segment) && timeline.IsDeadPhase(s.Phase) && e.Timeline.FindLastingSupply(s) == s.Phase-1
}

// findEnergizedIncident returns the incident, or 0, whose fault a new supply of members, the segments of a trip, may
// have energized. A suspect that nothing has supplied since the start of its outage was only assumed to be dead.
func (o *Observer) findEnergizedIncident(members []grid.SegmentIndex) (incident uint64) {
	suppliedBefore := state.Never
	for _, member := range members {
		if o.Draft.Segment(member).Origin == statepb.Origin_ORIGIN_SOURCE {
			suppliedBefore = o.Now
		}
		for _, sw := range o.Model.Segments[member].Switches {
			switch record := o.Draft.Switch(sw); {
			case !record.Closed && !o.Draft.MayBeClosed(sw) && !slices.Contains(o.MovedSwitches, sw):
			case record.Closed && record.ClosedFromMs != 0:
				suppliedBefore = max(suppliedBefore, o.ToLocalTime(record.ClosedFromMs)+o.GetCloseDelay())
			case record.Pending.GetClose() || record.ClosedUntilMs != 0 ||
				record.Closed == o.Model.Switches[sw].NormallyOpen:
				suppliedBefore = o.Now // Nothing dates its close.
			}
		}
	}
	for _, member := range members {
		record := o.Draft.Segment(member)
		if o.mayHoldIncidentFault(member) && o.Now-o.Draft.GetOutageAge(record) <= suppliedBefore {
			incident = max(incident, record.Incident)
		}
	}
	return incident
}

// findIncidentAcrossCloses returns the incident, or 0, of the members of a trip that got it after the release of every
// pending close among them. Those closes may have joined them to segment before the trip.
func (o *Observer) findIncidentAcrossCloses(members []grid.SegmentIndex, segment grid.SegmentIndex) (incident uint64) {
	var releasedAt time.Duration
	for _, member := range members {
		for _, sw := range o.Model.Segments[member].Switches {
			if command := o.Draft.Switch(sw).Pending; command.GetClose() {
				releasedAt = max(releasedAt, o.ToLocalTime(command.ReleasedMs))
			}
		}
	}
	for _, member := range members {
		if o.Times[member].AssignedAt > releasedAt && !o.wasAssignedBeforeLoss(member, segment) {
			incident = max(incident, o.Draft.Segment(member).Incident)
		}
	}
	return incident
}

// reassignIncident follows a loss that ended a supply of segment before that supply was logged.
func (o *Observer) reassignIncident(e *estimate.Estimate, segment grid.SegmentIndex) {
	if !e.IsDead(segment) || !o.wasAssignedBeforeLoss(segment, segment) {
		return
	}
	if !o.hasHadUnloggedSupply(e, segment) &&
		(o.mayHoldIncidentFault(segment) || o.getTripFinder(e).GetOrigin(segment) != origin.Trip) {
		return
	}
	earlier, incident := o.Draft.Segment(segment).Incident, o.assignIncident(e, segment)
	if incident == earlier {
		return
	}
	// A joined segment may have reported the same supply and loss first, while nothing yet showed a trip.
	lostMS := o.dateLoss(e, segment)
	for _, member := range slices.Clone(o.Walker.WalkClosed(o.Draft.IsClosed, segment).Segments) {
		record := o.Draft.Segment(member)
		if member == segment || record.Dead && record.Incident == earlier && !o.mayHoldIncidentFault(member) &&
			record.LastInterruption.GetIncident() == earlier && areClose(state.GetOutageStartMS(record), lostMS) {
			o.Draft.UpdateSegment(member, func(record *statepb.Segment) { record.Incident = incident })
		}
	}
}

func (o *Observer) mayHoldIncidentFault(segment grid.SegmentIndex) bool {
	condition := o.Draft.Segment(segment).Condition
	return condition != statepb.Condition_CONDITION_REPAIRED &&
		(condition != statepb.Condition_CONDITION_NONE || len(o.Draft.FailedTestsOf(segment)) > 0)
}

// wasAssignedBeforeLoss reports that member got its last incident while segment provably had supply.
func (o *Observer) wasAssignedBeforeLoss(member, segment grid.SegmentIndex) bool {
	assignedAt := o.Now - o.Draft.GetOutageAge(o.Draft.Segment(member))
	if at := o.Times[member].AssignedAt; at != 0 {
		assignedAt = at
	}
	lostAfter := o.Times[segment].LostAfter
	return lostAfter != state.Never && assignedAt+o.Settings.SenseTime < lostAfter
}

// maxLoggedOutages is the number of a segment's last outages whose incidents a correction can look up.
const maxLoggedOutages = 4

// loggedOutage is an outage as the log has it. endMS is the last wall time at which it was noted.
type loggedOutage struct {
	outageStart
	endMS int64
}

// noteLoggedOutage remembers the outage of a dead segment's record.
func (o *Observer) noteLoggedOutage(record *statepb.Segment) {
	segment := grid.SegmentIndex(record.Index)
	noted := loggedOutage{outageStart{state.GetIncident(record), state.GetOutageStartMS(record)}, o.Draft.WallMS()}
	logged := slices.DeleteFunc(o.loggedOutages.Get(segment),
		func(other loggedOutage) bool { return other.startMS == noted.startMS })
	o.loggedOutages.Set(segment, append(logged[max(0, len(logged)-maxLoggedOutages+1):], noted))
}

// findLoggedIncident returns the incident of the logged outage of segment that began close to startMS, or that late
// reports have dated between it and endMS. Of several, it takes the one whose start and end are nearest.
func (o *Observer) findLoggedIncident(segment grid.SegmentIndex, startMS, endMS int64) (incident uint64, isFound bool) {
	candidates := slices.DeleteFunc(slices.Clone(o.loggedOutages.Get(segment)),
		func(logged loggedOutage) bool {
			return !areClose(logged.startMS, startMS) && (logged.startMS < startMS || logged.startMS > endMS)
		})
	if len(candidates) == 0 {
		return 0, false
	}
	getDistance := func(logged loggedOutage) int64 {
		return max(logged.startMS-startMS, startMS-logged.startMS) + max(logged.endMS-endMS, endMS-logged.endMS)
	}
	return slices.MinFunc(candidates, func(a, b loggedOutage) int {
		return cmp.Compare(getDistance(a), getDistance(b))
	}).incident, true
}
