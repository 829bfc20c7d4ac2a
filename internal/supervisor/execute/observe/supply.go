package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/origin"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/zone"
)

// deriveSupply logs the outages and the restrictions that the changes so far imply. Each can change the other, since a
// segment with a fault counts as dead until a sensor shows its supply. No step ends an outage that it has started, so
// this terminates.
func (o *Observer) deriveSupply() {
	for isDue := true; isDue; isDue = len(o.changed) > 0 {
		o.deriveOutages()
		for _, segment := range o.Judge.Step() {
			if o.Draft.Segment(segment).Restriction.GetCounted() >= statepb.Restriction_VERDICT_IN_ZONE {
				o.markLateralsUnproved(segment) // A reclose may end that verdict before a survey logs its condition.
			}
			if o.Draft.Laterals.Contains(segment) || o.mayChangeSupply(segment) {
				o.changed = append(o.changed, segment)
			}
		}
	}
}

// mayChangeSupply reports that the verdict of segment can decide whether it counts as dead.
func (o *Observer) mayChangeSupply(segment grid.SegmentIndex) bool {
	return len(o.Draft.ListIncidentsOfSegment(segment)) > 0 || !o.Draft.IsDead(segment) ||
		o.Walker.FindSupplyPath(o.Draft.IsClosed, segment) != nil
}

// DeriveRestrictions follows a repair report.
func (o *Observer) DeriveRestrictions(segments []grid.SegmentIndex) {
	for _, segment := range segments {
		o.Judge.NoteRepair(segment)
	}
	o.deriveSupply()
}

// deriveOutages logs which of the changed segments, and of those joined to them, are dead.
func (o *Observer) deriveOutages() {
	if len(o.changed) == 0 {
		return
	}
	var anchors []grid.SegmentIndex
	o.changed = slices.DeleteFunc(o.changed, func(segment grid.SegmentIndex) bool {
		if o.Draft.Laterals.Contains(segment) {
			anchors = append(anchors, o.Draft.Laterals.GetAnchor(segment))
		}
		return o.Draft.Laterals.Contains(segment)
	})
	sections := make([]*sectionSupply, len(o.changed))
	firstIndexes := make(map[grid.SegmentIndex]int, len(o.changed))
	for index, segment := range slices.Backward(o.changed) {
		firstIndexes[segment] = index
	}
	o.RunByFeeder(o.changed, func(own *term.Term, index int) []grid.SegmentIndex {
		e := own.NewEstimate()
		segments := e.ListSection(o.changed[index])
		// A section can span many feeders. Only the task of its first changed segment estimates it.
		if !slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool {
			first, isChanged := firstIndexes[segment]
			return isChanged && first < index
		}) {
			sections[index] = estimateSupply(newTermView(own), e, segments)
		}
		return segments
	})
	for _, section := range sections {
		if section != nil {
			o.recordSection(section)
		}
	}
	o.changed = o.changed[:0]
	slices.Sort(anchors)
	for _, anchor := range slices.Compact(anchors) {
		o.recordLaterals(anchor)
	}
	for segment := range o.iterateByTest(o.testedLaterals) {
		o.removeVoidTests(o.NewEstimate(), segment)
	}
	o.testedLaterals = nil
	for _, section := range slices.DeleteFunc(sections, func(section *sectionSupply) bool { return section == nil }) {
		for _, segment := range section.proved {
			o.recordProvedSegment(segment)
		}
	}
	o.holdDroppedSegments()
}

// sectionSupply is the estimate of one section, and what it shows that the log does not hold.
type sectionSupply struct {
	estimate *estimate.Estimate
	segments []grid.SegmentIndex
	// ended lists the segments with an ended outage, and changed those whose supply or tests have changed.
	ended, changed []grid.SegmentIndex
	// stillDead lists the other dead segments, and lossTimes their new values of term.SegmentTimes.LostAfter.
	stillDead []grid.SegmentIndex
	lossTimes []time.Duration
	// unconfirmed lists the live segments for which a heartbeat, which is no event, may yet show that the supply has not reached them.
	unconfirmed []grid.SegmentIndex
	// unrefuted lists the segments for which needsImposedFault holds.
	unrefuted []grid.SegmentIndex
	// supplied lists the segments whose hold ends.
	supplied []grid.SegmentIndex
	// proved lists the segments of lateral incidents whose controllers report their supply, or no fault in them.
	proved  []grid.SegmentIndex
	origins []originChange
	finder  *origin.Finder
	// areOutagesLogged is the result of that function.
	areOutagesLogged bool
}

// estimateSupply changes nothing, so it can run on a worker.
func estimateSupply(t *termView, e *estimate.Estimate, section []grid.SegmentIndex) *sectionSupply {
	s := &sectionSupply{estimate: e, segments: section}
	for _, segment := range s.segments {
		if len(e.ListOutages(segment, t.Draft.Segment(segment).OutageCount)) > 0 {
			s.ended = append(s.ended, segment)
		}
		if needsImposedFault(t, e, segment) {
			s.unrefuted = append(s.unrefuted, segment)
		}
		if len(t.Draft.ListIncidentsOfSegment(segment)) > 0 &&
			(e.HasReportedSupply(segment) || e.IsClearedByOwnReports(segment)) {
			s.proved = append(s.proved, segment)
		}
		record := t.Draft.Segment(segment)
		isHeldLive := (record.Held || isHoldSuspended(record)) && !isDead(t, e, segment)
		if isHeldLive && isSupplyProved(t, e, segment) {
			s.supplied = append(s.supplied, segment)
		} else if isHeldLive || !e.IsDead(segment) && e.IsMeasured(segment) && !e.IsMeasuredLive(segment) || isDead(t, e, segment) && e.HasLiveJoinedSensors(segment) {
			s.unconfirmed = append(s.unconfirmed, segment)
		}
		switch dead, wasDead := isDead(t, e, segment), t.Draft.IsDead(segment); {
		case dead && wasDead:
			s.stillDead, s.lossTimes = append(s.stillDead, segment), append(s.lossTimes, t.BoundLossTime(e, segment))
		case dead || wasDead || len(t.Draft.FailedTestsOf(segment)) > 0 || slices.Contains(s.supplied, segment):
			s.changed = append(s.changed, segment)
		}
	}
	dead := slices.Clip(s.stillDead)
	for _, segment := range s.changed { // The estimate memoizes what recordSupply will ask for.
		if isDead(t, e, segment) {
			dead = append(dead, segment)
			t.BoundLossTime(e, segment)
		} else {
			e.ListFailedSets(segment)
		}
	}
	s.finder = newOriginFinder(t, e.Timeline, s.ended)
	s.origins = listOriginChanges(t, s.finder, dead, s.ended)
	s.areOutagesLogged = areOutagesLogged(t, s)
	return s
}

func hasVoidTest(e *estimate.Estimate, segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(e.ListFailedSets(segment), func(set *estimate.FailedSet) bool { return set.IsVoid })
}

func (o *Observer) recordSection(s *sectionSupply) {
	if len(s.ended) == 0 { // Otherwise it ignores the logged origins of those.
		o.tripFinder = s.finder
	}
	if s.areOutagesLogged {
		o.recordUnchangedSection(s)
	} else {
		o.recordChangedSection(s)
	}
	o.refileOutages(s)
	for _, segment := range s.unrefuted {
		o.markInZone(segment)
	}
}

// recordUnchangedSection is recordChangedSection without the steps that s.areOutagesLogged shows to log nothing.
func (o *Observer) recordUnchangedSection(s *sectionSupply) {
	for index, segment := range s.stillDead {
		o.SetLossTime(segment, s.lossTimes[index])
		o.noteLoggedOutage(o.Draft.Segment(segment))
	}
	for _, segment := range s.unconfirmed {
		o.awaitConfirmation(segment)
	}
	o.recordOrigins(s.origins)
}

func (o *Observer) recordChangedSection(s *sectionSupply) {
	earlier := o.listChangingRecords(s)
	o.recordColdLoads(s)
	for index, segment := range s.stillDead {
		if o.SetLossTime(segment, s.lossTimes[index]); slices.Contains(s.ended, segment) {
			o.reassignIncident(s.estimate, segment)
		}
	}
	for _, segment := range s.unconfirmed {
		o.awaitConfirmation(segment)
	}
	for _, segment := range s.changed {
		if o.recordSupply(s, segment); slices.Contains(s.supplied, segment) &&
			isHoldSuspended(o.Draft.Segment(segment)) {
			o.endSuspendedHold(segment)
		}
	}
	for _, segment := range s.segments {
		if len(s.ended) > 0 || slices.Contains(s.changed, segment) {
			o.recordLaterals(segment)
		}
		if o.Draft.IsDead(segment) && s.estimate.IsMeasured(segment) {
			o.LogLossClocks(segment)
		}
	}
	o.recordOrigins(s.origins)
	for i := range earlier {
		o.reconcileOutages(s.estimate, &earlier[i])
	}
	for i := range earlier {
		o.shareOutageEnd(s.estimate, &earlier[i])
		o.shareOutageStart(s.estimate, grid.SegmentIndex(earlier[i].Index))
	}
}

// isDead reports that segment has no supply. One that holds a known fault, or was probed, counts as dead until it has outlasted a trip.
func isDead(t *termView, e *estimate.Estimate, segment grid.SegmentIndex) bool {
	if t.Draft.Laterals.Contains(segment) {
		return isLateralDead(t, segment)
	}
	return e.IsDead(segment) || hasUnrefutedFault(t, e, segment) || (t.Draft.HoldsKnownFault(segment) || t.Draft.IsDead(segment) && t.Draft.Segment(segment).Probed) && !e.IsSettled(segment)
}

// hasUnrefutedFault reports that segment is logged with a fault, and that no controller has reported its supply.
// A supply that is only inferred ends no fault: a closed mark may precede its close, and a silent switch may have opened.
func hasUnrefutedFault(t *termView, e *estimate.Estimate, segment grid.SegmentIndex) bool {
	if t.Draft.Segment(segment).Unpatrolled && e.GetLoggedVerdict(segment) < estimate.InZone {
		return false // A fault there would show in the supply of the trunk.
	}
	return t.Draft.HoldsKnownFault(segment) && !e.HasReportedSupply(segment)
}

// needsImposedFault reports an unrefuted fault whose verdict, against which every close is checked, must be imposed.
func needsImposedFault(t *termView, e *estimate.Estimate, segment grid.SegmentIndex) bool {
	if !hasUnrefutedFault(t, e, segment) || t.Draft.HasBlownItsFuse(segment) || t.Draft.Laterals.Contains(segment) {
		return false
	}
	// Late reports may clear a dead segment. A mark may put its zone in doubt, which must allow no line test.
	verdict := e.GetVerdict(segment)
	return verdict < estimate.InZone &&
		(!e.IsDead(segment) ||
			!e.IsMeasured(segment) && verdict != estimate.Clear && verdict.AllowsLineTest() && hasMarkInZone(t, segment))
}

// hasMarkInZone reports that a person has marked, or ordered a move of, a switch that may join segment to a controller.
func hasMarkInZone(t *termView, segment grid.SegmentIndex) (hasMark bool) {
	t.Walker.Walk(func(sw grid.SwitchIndex, _ grid.SegmentIndex) bool {
		record := t.Draft.Switch(sw)
		hasMark = hasMark || record.Inferred.GetByPerson() || record.SightingDroppedMs != 0 || record.IndicatorBad ||
			t.Draft.FindSwitchOrder(sw) != nil
		return t.Contacts.IsSilent(sw)
	}, segment)
	return hasMark
}

func (o *Observer) recordSupply(s *sectionSupply, segment grid.SegmentIndex) {
	e := s.estimate
	switch dead, wasDead := isDead(o.termView, e, segment), o.Draft.IsDead(segment); {
	case dead:
		if o.SetLossTime(segment, o.BoundLossTime(e, segment)); !wasDead {
			o.markDead(s, segment)
		}
	case wasDead && o.Times[segment].AssignedAt == o.Now:
		o.awaitConfirmation(segment)
	case wasDead:
		o.markLive(e, segment)
	default:
		o.removeVoidTests(e, segment)
	}
}

// markDead starts the outage of segment, under the incident of its lost source if its origin has one.
func (o *Observer) markDead(s *sectionSupply, segment grid.SegmentIndex) {
	index := slices.IndexFunc(s.origins, func(change originChange) bool { return change.segment == segment })
	if index < 0 || s.origins[index].incident == 0 {
		o.startOutage(segment, o.assignIncident(s.estimate, segment))
		return
	}
	o.Times[segment].AssignedAt = o.Now
	o.startOutage(segment, s.origins[index].incident)
}

// startOutage logs segment as dead from now on.
func (o *Observer) startOutage(segment grid.SegmentIndex, incident uint64) {
	load, nowMS := o.BuildOutageSample(segment), term.RoundUpMS(o.StampLogTime())
	o.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
		record.Dead, record.Incident, record.DeadSinceWallMs, record.LossClocks = true, incident, o.Draft.WallMS(), nil
		record.LowLoad, record.OutageOffsetMs, record.DeadBeforeMs = load, 0, nowMS
		if isHoldSuspended(record) {
			record.Held, record.Origin = true, statepb.Origin_ORIGIN_UNSPECIFIED
		}
	})
	if beforeMS := o.Draft.Policy().LostTestBeforeMs; beforeMS != 0 && o.Times[segment].LostAfter < o.ToLocalTime(beforeMS) {
		o.assumeLostTest(segment, beforeMS)
	}
	o.Times[segment].ChangedBefore = o.Now
	o.WakeSegment(segment)
	o.Judge.NoteOutage(segment)
	for _, sw := range o.Model.Segments[segment].Switches {
		o.WakePlanOfSwitch(sw)
	}
}

// recordAssumedSupply logs that a supply which no switch of segment measured has ended its fault. reinstateFaults reads that.
func (o *Observer) recordAssumedSupply(segment grid.SegmentIndex) {
	nowMS := term.RoundUpMS(o.StampLogTime())
	o.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.AssumedSupplyMs = nowMS })
}

// recordUnsensedSupply is recordAssumedSupply, unless a controller has measured a lasting supply that can only have
// passed segment. No later mark refutes that one.
func (o *Observer) recordUnsensedSupply(e *estimate.Estimate, segment grid.SegmentIndex) {
	entersSegment := func(_ grid.SwitchIndex, far grid.SegmentIndex) bool { return far == segment }
	if slices.ContainsFunc(zone.Find(o.Model, o.Draft.IsClosed, segment).Segments, func(sensor grid.SegmentIndex) bool {
		return e.IsSensedLive(sensor) && e.IsSettled(sensor) && !o.mayBypass(e, sensor, entersSegment)
	}) {
		o.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.AssumedSupplyMs = 0 })
	} else {
		o.recordAssumedSupply(segment)
	}
}

// mayBypass reports that sensor may have had a supply by a path with no step for which isAvoided holds. A switch with
// no controller counts as closed, whatever its record.
func (o *Observer) mayBypass(
	e *estimate.Estimate, sensor grid.SegmentIndex, isAvoided func(grid.SwitchIndex, grid.SegmentIndex) bool,
) bool {
	return o.Walker.WalkToSource(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return !isAvoided(sw, far) && (!o.Model.Switches[sw].Remote || e.Timeline.MayHaveJoined(e.Timeline.GetSwitch(sw)))
	}, sensor).IsSupplied()
}

// markLive ends the outage of segment.
func (o *Observer) markLive(e *estimate.Estimate, segment grid.SegmentIndex) {
	if !e.IsMeasuredLive(segment) {
		o.addColdLoad(segment, o.Settings.ColdLoad.GetFactor(o.GetDeadTime(segment)), 0, true)
	}
	if o.Draft.HoldsKnownFault(segment) && !e.IsSensed(segment) {
		o.recordUnsensedSupply(e, segment)
	}
	o.recordUnsensedSuspects(e, segment)
	// A closed mark may precede its close, so the next outage needs the line test that this one did.
	o.Judge.NoteSegment(segment)
	if record := o.Draft.Segment(segment); record.RepairedMs < record.LostTestBeforeMs && e.IsUnprovedBehindMark(segment) {
		o.Judge.Impose(segment, statepb.Restriction_VERDICT_UNPROVED)
	}
	o.endOutage(segment, func(record *statepb.Segment) {
		if record.Held {
			record.Held, record.Origin = false, statepb.Origin_ORIGIN_HOLD_SUSPENDED
		} else {
			record.HeldMs, record.Origin = 0, statepb.Origin_ORIGIN_UNSPECIFIED
		}
	})
	o.removeVoidTests(e, segment)
	for _, sw := range o.Draft.Laterals.ListOuterSwitches(o.Model, segment) {
		o.WakeSwitch(sw)
		o.scheduleCompaction(sw)
	}
}

// endOutage logs segment as live. update ends its hold and its finding.
func (o *Observer) endOutage(segment grid.SegmentIndex, update func(*statepb.Segment)) {
	load := o.EndOutageSample(segment)
	o.sharedLosses.Set(segment, nil)
	proofs := []state.Proof{o.buildPresentProof(state.TrunkSupply, segment)}
	if o.Draft.Laterals.Contains(segment) { // No sensor can confirm its supply later.
		proofs = append(proofs, o.buildPresentProof(state.HoldSupply, segment))
	}
	o.Draft.LowerVerdict(segment, proofs, func(record *statepb.Segment) {
		state.SetLastInterruption(record, state.GetIncident(record), state.GetOutageStartMS(record), o.Draft.WallMS())
		record.Dead, record.Probed, record.Incident, record.PreviousIncident = false, false, 0, state.GetIncident(record)
		clearLostTest(record)
		record.LowLoad, record.Condition = load, statepb.Condition_CONDITION_NONE
		record.Unpatrolled, record.FaultFound, record.DeadBeforeMs = false, false, 0
		record.RepairedWithoutFault = false
		update(record)
	})
	o.Times[segment] = term.SegmentTimes{LostAfter: state.Never, ChangedBefore: o.Now}
	for _, id := range o.Draft.PlansServing(segment) {
		o.DuePlans.Schedule(id, o.Now)
	}
	if feeder := o.Model.Segments[segment].Feeder; o.Draft.Feeder(feeder).ReturnRequested {
		o.DueFeeders.Schedule(feeder, o.Now)
	}
}
