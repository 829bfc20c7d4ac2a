package observe

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/origin"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/zone"
)

// A hold is a logged fact. The events can add one, but only a release or a supply ends it.

// originChange is what the events newly show about the start of a dead segment's outage.
type originChange struct {
	segment grid.SegmentIndex
	origin  statepb.Origin
	isHeld  bool
	// incident, unless it is 0, replaces that of the segment.
	incident uint64
	// proofs holds what ends the hold of the segment, if it has one.
	proofs []state.Proof
}

// listOriginChanges compares the log with the estimate for dead segments. Those in renewed have had supply since they were logged as dead. It changes nothing.
func listOriginChanges(t *termView, finder *origin.Finder, dead, renewed []grid.SegmentIndex) (changes []originChange) {
	unsettled := slices.DeleteFunc(slices.Clone(dead), func(segment grid.SegmentIndex) bool {
		record := t.Draft.Segment(segment)
		if t.Draft.Laterals.Contains(segment) {
			return true
		}
		// A release covers no outage that may have begun after it.
		if record.Origin == statepb.Origin_ORIGIN_RELEASED && slices.Contains(renewed, segment) &&
			!finder.WasLostBefore(segment, term.FromMS(record.HeldMs)) {
			return false
		}
		// A hold from an earlier format has no time.
		return isOriginSettled(record) &&
			(record.HeldMs == 0 || !wasSuppliedInHold(t, finder, segment))
	})
	for _, segment := range unsettled {
		record, found := t.Draft.Segment(segment), finder.GetOrigin(segment)
		change, isNewOutage := originChange{
			segment: segment,
		}, !record.Dead || isOriginSettled(record) ||
			slices.Contains(renewed, segment)
		if !isNewOutage {
			change.origin = record.Origin
		} else if isOriginSettled(record) {
			change.proofs = []state.Proof{{Kind: state.HoldSupply, Segment: segment, LogTimeMS: record.HeldMs}}
		}
		isExplained := !isNewOutage && record.Origin != statepb.Origin_ORIGIN_UNEXPLAINED
		switch {
		case found >= origin.PossiblePerson && isExplained && isOriginFinal(t, finder, segment):
		case found == origin.Person:
			change.origin, change.isHeld = statepb.Origin_ORIGIN_UNSPECIFIED, true
		case found == origin.Trip:
			change.origin = statepb.Origin_ORIGIN_UNSPECIFIED
		case found == origin.Command:
			change.origin = statepb.Origin_ORIGIN_COMMAND
		case found == origin.Source:
			change.origin = statepb.Origin_ORIGIN_SOURCE
			change.incident = findSourceIncident(t, finder.FindLostSource(segment), record)
		case found == origin.PossiblePerson && change.origin != statepb.Origin_ORIGIN_COMMAND &&
			change.origin != statepb.Origin_ORIGIN_SOURCE, found == origin.Unreported && isNewOutage:
			change.origin = statepb.Origin_ORIGIN_UNEXPLAINED
		}
		if change.origin != record.Origin || change.incident != 0 || change.isHeld || record.Held ||
			isNewOutage && change.origin == statepb.Origin_ORIGIN_UNEXPLAINED {
			changes = append(changes, change)
		}
	}
	return changes
}

// wasSuppliedInHold reports a sensed supply of a dead segment that ended after its hold or its release began. One with
// no sensor needs that of each nearest sensed segment that manual switches with no order and no later mark join to it.
func wasSuppliedInHold(t *termView, finder *origin.Finder, segment grid.SegmentIndex) bool {
	heldMS := t.Draft.Segment(segment).HeldMs
	wasSupplied := func(member grid.SegmentIndex) bool { return finder.WasSuppliedAfter(member, term.FromMS(heldMS)) }
	if hasRemoteSwitch(t.Model, segment) || t.Draft.Segment(segment).Origin == statepb.Origin_ORIGIN_RELEASED {
		return wasSupplied(segment)
	}
	joined := t.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		device := &t.Model.Switches[sw]
		return !hasRemoteSwitch(t.Model, device.Across(far)) && !device.IsProtective() && t.Draft.MustConduct(sw) &&
			t.Draft.Switch(sw).Inferred.GetLogTimeMs() < heldMS
	}, segment).Segments
	return slices.ContainsFunc(joined, wasSupplied) && !slices.ContainsFunc(joined, func(member grid.SegmentIndex) bool {
		return hasRemoteSwitch(t.Model, member) && !wasSupplied(member)
	})
}

// hasRemoteSwitch reports that a switch of segment has a controller.
func hasRemoteSwitch(model *grid.Model, segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(model.Segments[segment].Switches,
		func(sw grid.SwitchIndex) bool { return model.Switches[sw].Remote })
}

// newOriginFinder returns the Finder of the draft. The segments in renewed have had supply since they were logged as
// dead.
func newOriginFinder(t *termView, l *timeline.Timeline, renewed []grid.SegmentIndex) *origin.Finder {
	return origin.NewFinder(l, func(segment grid.SegmentIndex) time.Duration {
		if !t.Draft.IsOutageUnexplained(segment) || slices.Contains(renewed, segment) {
			return 0
		}
		return term.FromMS(t.Draft.Segment(segment).HeldMs)
	})
}

// findSourceIncident returns the incident of the loss of source with which the outage of record began. It returns 0
// if record has that incident, or if the loss is not logged.
func findSourceIncident(t *termView, source grid.SourceIndex, record *statepb.Segment) uint64 {
	loss := t.Draft.GetSourceLoss(source)
	if loss == nil || loss.Incident == record.Incident || !t.Draft.IsSourceLost(source) &&
		(!record.Dead || record.Origin == statepb.Origin_ORIGIN_SOURCE || loss.ReturnedWallMs < record.DeadSinceWallMs) {
		return 0
	}
	return loss.Incident
}

// isOriginFinal reports that events of the start of the outage of segment have been dropped, and that this step logs no person's open around it.
// Each earlier open was judged with those events, and without them would only seem unordered.
func isOriginFinal(t *termView, finder *origin.Finder, segment grid.SegmentIndex) bool {
	undated := finder.ListUndatedSwitches(segment)
	return undated != nil &&
		!slices.ContainsFunc(
			t.MovedSwitches,
			func(sw grid.SwitchIndex) bool { return t.Draft.Switch(sw).Held && slices.Contains(undated, sw) },
		)
}

// isOriginSettled reports a hold or its release. No event of the same outage changes either.
func isOriginSettled(record *statepb.Segment) bool {
	return record.Held || record.Origin == statepb.Origin_ORIGIN_RELEASED || isHoldSuspended(record)
}

func isHoldSuspended(record *statepb.Segment) bool {
	return record.Origin == statepb.Origin_ORIGIN_HOLD_SUSPENDED
}

func (o *Observer) recordOrigins(changes []originChange) {
	for _, change := range changes {
		o.Logger.Debug(
			"outage origin changed",
			"segment",
			o.Model.SegmentID(change.segment),
			"origin",
			change.origin,
			"held",
			change.isHeld,
		)
		if o.Draft.Segment(change.segment).Held && !change.isHeld {
			o.releaseAfterBriefSupply(change.segment)
		}
		o.putOrigin(change)
	}
}

// releaseAfterBriefSupply releases the switches that endSuspendedHold would have, if the supply of segment had been reported before its end.
func (o *Observer) releaseAfterBriefSupply(segment grid.SegmentIndex) {
	for _, sw := range o.Model.Segments[segment].Switches {
		if o.isReleasedBySupply(sw, segment) && !o.Contacts.IsSilent(sw) && o.wasOpenBeforeSupply(sw, segment) {
			o.ReleaseSwitch(sw)
		}
	}
}

// wasOpenBeforeSupply reports that the record of sw shows it open, with its other side live, ever since an outage of segment that has ended.
func (o *Observer) wasOpenBeforeSupply(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	side := o.Model.Switches[sw].SideOf(segment)
	for _, event := range slices.Backward(o.Draft.Observation(sw).Events) {
		if event.Closed || !event.Live[side.Opposite()] {
			return false
		}
		if !event.Live[side] && event.LossCounts[side] <= o.Draft.Segment(segment).OutageCount {
			return true
		}
	}
	return false
}

// isReleasedBySupply reports that an operator opened sw under load, and that the segment across from segment is live,
// or was when the supply of segment returned.
func (o *Observer) isReleasedBySupply(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	far := o.Draft.Segment(o.Model.Switches[sw].Across(segment))
	return o.Draft.Switch(sw).HeldUnderLoad && !far.Held && !isHoldSuspended(far) &&
		(!far.Dead || o.hasSensedSupplyOnBothSides(sw, segment))
}

// hasSensedSupplyOnBothSides reports that the record of sw holds its latest open, a loss of segment with that open,
// and the end of that outage, at which the other side stayed live for longer than a sensor can lag.
func (o *Observer) hasSensedSupplyOnBothSides(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	events, side := o.Draft.Observation(sw).Events, o.Model.Switches[sw].SideOf(segment)
	window, opened := switchio.GetGroupWindow(o.Settings.SenseTime), len(events)
	for opened > 0 && !events[opened-1].Closed {
		opened--
	}
	if opened == 0 || opened == len(events) {
		return false
	}
	events = events[opened:]
	lost := slices.IndexFunc(events, func(event switchio.Event) bool { return !event.Live[side] })
	if lost < 0 || events[lost].Time-events[0].Time > window {
		return false
	}
	events = events[lost:]
	supplied := slices.IndexFunc(events, func(event switchio.Event) bool { return event.Live[side] })
	return supplied >= 0 && supplied+1 < len(events) && events[supplied].Live == [2]bool{true, true} &&
		events[supplied+1].Time-events[supplied].Time > window
}

// releaseAfterLateReport follows new events of sw. The hold behind it may have ended before they showed its supply.
func (o *Observer) releaseAfterLateReport(sw grid.SwitchIndex) {
	for _, segment := range o.Model.Switches[sw].Segments {
		if record := o.Draft.Segment(segment); !record.Dead && !isHoldSuspended(record) &&
			o.isReleasedBySupply(sw, segment) && o.hasSensedSupplyOnBothSides(sw, segment) {
			o.ReleaseSwitch(sw)
		}
	}
}

func (o *Observer) putOrigin(change originChange) {
	if !o.Draft.IsDead(change.segment) || change.isHeld && o.isConnectedLateral(change.segment) {
		return
	}
	o.Draft.LowerVerdict(change.segment, change.proofs, func(record *statepb.Segment) {
		record.Incident = cmp.Or(change.incident, record.Incident)
		if record.Origin, record.Held, record.HeldMs = change.origin, change.isHeld, 0; isOriginSettled(record) ||
			record.Origin == statepb.Origin_ORIGIN_UNEXPLAINED {
			record.HeldMs = term.RoundUpMS(o.StampLogTime())
		}
	})
	o.shareOutageCause(change.segment)
	o.WakeSegment(change.segment)
}

// HoldSegment keeps automation from energizing a dead segment.
func (o *Observer) HoldSegment(segment grid.SegmentIndex) {
	o.putOrigin(originChange{segment: segment, isHeld: true})
}

// holdPossiblyDeadSegment is HoldSegment for a segment whose outage may be unreported. If it is logged as live, its hold is suspended.
func (o *Observer) holdPossiblyDeadSegment(segment grid.SegmentIndex) {
	if o.HoldSegment(segment); !o.Draft.IsDead(segment) && !o.Draft.Laterals.Contains(segment) {
		nowMS := term.RoundUpMS(o.StampLogTime())
		o.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
			record.Origin, record.HeldMs = statepb.Origin_ORIGIN_HOLD_SUSPENDED, nowMS
		})
		o.changed = append(o.changed, segment)
	}
}

// holdUnexplainedOutages follows an open mark of sw. It holds the segments with an unexplained outage that closed switches join to either side.
func (o *Observer) holdUnexplainedOutages(sw grid.SwitchIndex) {
	sides := slices.DeleteFunc(
		slices.Clone(o.Model.Switches[sw].Segments[:]),
		func(side grid.SegmentIndex) bool { return !o.Draft.NeedsRelease(side) },
	)
	joined := o.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		return o.Draft.IsClosed(other) && o.Draft.NeedsRelease(far)
	}, sides...).Segments
	for _, segment := range slices.Clone(joined) {
		if o.Draft.IsOutageUnexplained(segment) {
			o.HoldSegment(segment)
		}
	}
}

// requestedOpen is an operator's open, with the segments that it was requested to cut off.
type requestedOpen struct {
	sw       grid.SwitchIndex
	segments []int32
}

// holdDroppedSegments holds the dead ones of droppedSegments and of requestedOpens, whatever began their outages.
// A hold that exists begins anew, so that the late report of a supply from before the open does not end it.
func (o *Observer) holdDroppedSegments() {
	for _, sw := range o.cutOffSwitches {
		if !o.Draft.IsClosed(sw) {
			o.holdCutOffSegments(sw)
		}
	}
	o.cutOffSwitches = nil
	for _, index := range o.droppedSegments {
		if segment := grid.SegmentIndex(index); o.Draft.Segment(segment).Origin != statepb.Origin_ORIGIN_RELEASED {
			o.HoldSegment(segment)
		}
	}
	for _, open := range o.requestedOpens {
		hold := o.HoldSegment
		if slices.ContainsFunc(o.Model.Switches[open.sw].Segments[:], o.MayRegainSupply) {
			hold = o.holdPossiblyDeadSegment // Its latest report may be that of a shot.
		}
		for _, index := range open.segments {
			if segment := grid.SegmentIndex(index); o.Draft.Segment(segment).Origin != statepb.Origin_ORIGIN_RELEASED {
				hold(segment)
			}
		}
	}
	o.droppedSegments, o.requestedOpens = nil, nil
}

// ReleaseSegment hands the present outage of segment to automation, whatever began it.
func (o *Observer) ReleaseSegment(segment grid.SegmentIndex) {
	o.putOrigin(originChange{segment: segment, origin: statepb.Origin_ORIGIN_RELEASED,
		proofs: []state.Proof{o.buildPresentProof(state.HoldRelease, segment)}})
}

// buildPresentProof returns a proof for segment that is dated now.
func (o *Observer) buildPresentProof(kind state.ProofKind, segment grid.SegmentIndex) state.Proof {
	return state.Proof{Kind: kind, Segment: segment, LogTimeMS: term.RoundUpMS(o.Draft.LogTime(o.Now))}
}

// ReleaseSwitch lets automation close sw.
func (o *Observer) ReleaseSwitch(sw grid.SwitchIndex) {
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) {
		record.Held, record.HeldByOperator, record.HeldUnderLoad, record.OperatorOpenEpoch = false, false, false, 0
	})
	o.WakeSwitch(sw)
}

// isSupplyProved reports that the switches of a held segment show its supply. If none has a controller, those of a nearest held segment that is joined to it must, or else the marked positions.
// Their records must reach a sensing time beyond the start of the hold: a silent switch's record stays live, and a late report may show an earlier supply.
// No supply is proved through a switch that may have tripped.
func isSupplyProved(t *termView, e *estimate.Estimate, segment grid.SegmentIndex) bool {
	hasSensor := func(member grid.SegmentIndex) bool { return hasRemoteSwitch(t.Model, member) }
	if !hasSensor(segment) {
		isBehindCandidate := false
		joined := t.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
			if t.Draft.IsClosed(sw) && (t.Draft.IsProtectedByCandidate(t.Model.Switches[sw].Across(far), sw) ||
				zone.IsFuse(&t.Model.Switches[sw]) && !e.IsExaminedUntil(far, term.FromMS(t.Draft.Segment(segment).HeldMs))) {
				isBehindCandidate = true
				return false
			}
			return !hasSensor(t.Model.Switches[sw].Across(far)) && t.Draft.IsClosed(sw) &&
				(t.Draft.Segment(far).Held || isHoldSuspended(t.Draft.Segment(far)))
		}, segment).Segments
		sensed := slices.DeleteFunc(joined, func(member grid.SegmentIndex) bool { return !hasSensor(member) })
		return len(sensed) == 0 && !isBehindCandidate ||
			slices.ContainsFunc(
				sensed,
				func(member grid.SegmentIndex) bool { return isSupplyProved(t, e, member) },
			)
	}
	heldAt := t.ToLocalTime(t.Draft.Segment(segment).HeldMs)
	isOpenUnsensed := func(sw grid.SwitchIndex) bool { return t.Draft.Switch(sw).HeldUnderLoad && mayPredateOpen(e, sw) }
	return e.IsMeasuredLive(segment) && !slices.ContainsFunc(t.Model.Segments[segment].Switches, isOpenUnsensed) &&
		slices.ContainsFunc(t.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			return t.IsLogged(sw) && t.Links.Link(sw).SampledAfter > heldAt+t.Settings.SenseTime
		})
}

// mayPredateOpen reports that the record of sw ends within a sensing time of its latest open, so that its voltages may
// be those from before that open.
func mayPredateOpen(e *estimate.Estimate, sw grid.SwitchIndex) bool {
	record := e.Timeline.GetSwitch(sw)
	opened := len(record.Events)
	for opened > 0 && !record.Events[opened-1].Closed {
		opened--
	}
	return opened > 0 && opened < len(record.Events) && record.CompleteUntil <= record.Events[opened].Time+e.Timeline.Window
}

// endSuspendedHold follows the return of supply to a held segment, which only a person can cause. A switch that an operator
// opened under load becomes an ordinary open point once both sides are live. One that was opened by hand stays held, since a crew may be at it.
func (o *Observer) endSuspendedHold(segment grid.SegmentIndex) {
	o.Draft.LowerVerdict(segment, []state.Proof{o.buildPresentProof(state.HoldSupply, segment)},
		func(record *statepb.Segment) { record.Origin, record.HeldMs = statepb.Origin_ORIGIN_UNSPECIFIED, 0 })
	for _, sw := range o.Model.Segments[segment].Switches {
		if o.isReleasedBySupply(sw, segment) {
			o.ReleaseSwitch(sw)
		}
	}
}
