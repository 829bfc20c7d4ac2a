package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// deriveSupply logs which of the changed segments, and of those joined to them, are dead.
func (o *Observer) deriveSupply() {
	if len(o.changed) == 0 {
		return
	}
	sections := make([]*sectionSupply, len(o.changed))
	o.RunByFeeder(o.changed, func(own *term.Term, index int) []grid.SegmentIndex {
		sections[index] = estimateSupply(own, o.changed[index])
		return sections[index].segments
	})
	for _, section := range sections {
		if section != nil { // One that spans two feeders may come twice, and then changes nothing more.
			o.recordSection(section)
		}
	}
	for _, sw := range o.newlyHeld {
		o.holdBehind(sw)
	}
	o.changed, o.newlyHeld = o.changed[:0], o.newlyHeld[:0]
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
}

// estimateSupply changes nothing, so it can run on a worker.
func estimateSupply(t *term.Term, seed grid.SegmentIndex) *sectionSupply {
	e := t.NewEstimate()
	s := &sectionSupply{estimate: e, segments: e.ListSection(seed)}
	for _, segment := range s.segments {
		if len(e.ListOutages(segment, t.Draft.Segment(segment).OutageCount)) > 0 {
			s.ended = append(s.ended, segment)
		}
		if !e.IsDead(segment) && e.IsMeasured(segment) && !e.IsMeasuredLive(segment) {
			s.unconfirmed = append(s.unconfirmed, segment)
		}
		switch dead, wasDead := isDead(t, e, segment), t.Draft.IsDead(segment); {
		case dead && wasDead:
			s.stillDead, s.lossTimes = append(s.stillDead, segment), append(s.lossTimes, t.BoundLossTime(e, segment))
		case dead || wasDead || hasLiveTest(t, segment):
			s.changed = append(s.changed, segment)
		}
	}
	for _, segment := range s.changed { // The estimate memoizes what recordSupply will ask for.
		if isDead(t, e, segment) {
			t.BoundLossTime(e, segment)
		} else {
			e.ListFailedSets(segment)
		}
	}
	return s
}

// hasLiveTest reports a failed test of segment none of whose segments is dead. The survey of a dead area examines any other.
func hasLiveTest(t *term.Term, segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(t.Draft.FailedTestsOf(segment), func(test *statepb.FailedTest) bool {
		return !slices.ContainsFunc(test.Segments, func(member int32) bool { return t.Draft.IsDead(grid.SegmentIndex(member)) })
	})
}

func hasVoidTest(e *estimate.Estimate, segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(e.ListFailedSets(segment), func(set *estimate.FailedSet) bool { return set.IsVoid })
}

func (o *Observer) recordSection(s *sectionSupply) {
	for _, segment := range s.ended {
		o.recordColdLoads(s.estimate, segment, s.segments)
	}
	for index, segment := range s.stillDead {
		o.Times[segment].LostAfter = s.lossTimes[index]
	}
	for _, segment := range s.unconfirmed {
		o.unconfirmed.Schedule(segment, o.Now+5*inferenceInterval)
	}
	for _, segment := range s.changed {
		o.recordSupply(s.estimate, segment)
	}
}

// isDead reports that segment has no supply. One that holds a known fault counts as dead until it has outlasted a trip.
func isDead(t *term.Term, e *estimate.Estimate, segment grid.SegmentIndex) bool {
	return e.IsDead(segment) || t.Draft.HoldsKnownFault(segment) && !e.IsSettled(segment)
}

func (o *Observer) recordSupply(e *estimate.Estimate, segment grid.SegmentIndex) {
	switch dead, wasDead := isDead(o.Term, e, segment), o.Draft.IsDead(segment); {
	case dead:
		if o.Times[segment].LostAfter = o.BoundLossTime(e, segment); !wasDead {
			o.markDead(e, segment)
		}
	case wasDead:
		o.markLive(e, segment)
	default:
		o.removeVoidTests(e, segment)
	}
}

func (o *Observer) markDead(e *estimate.Estimate, segment grid.SegmentIndex) {
	var incident uint64
	for _, member := range e.ListTripSegments(segment) {
		incident = max(incident, o.Draft.Segment(member).Incident)
	}
	if incident == 0 {
		incident = o.Draft.AllocateID()
	}
	o.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
		record.Dead, record.Incident, record.DeadSinceWallMs = true, incident, o.Draft.WallMS()
	})
	o.Times[segment].ChangedBefore = o.Now
	o.WakeSegment(segment)
	for _, sw := range o.Model.Segments[segment].Switches {
		if o.Draft.Switch(sw).Held && o.Model.Switches[sw].Remote {
			o.newlyHeld = append(o.newlyHeld, sw)
		}
		o.WakePlanOfSwitch(sw)
	}
}

// markLive ends the outage of segment.
func (o *Observer) markLive(e *estimate.Estimate, segment grid.SegmentIndex) {
	if !e.IsMeasuredLive(segment) {
		o.addColdLoad(segment, o.Settings.ColdLoad.GetFactor(o.GetDeadTime(segment)), 0, true)
	}
	wasHeld := o.Draft.Segment(segment).Held
	o.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
		record.Dead, record.Held, record.HeldByOpen, record.Probed, record.Incident = false, false, false, false, 0
		// The supply may yet end in a trip, so the estimator decides when a numbered finding ends.
		if record.Condition = statepb.Condition_CONDITION_NONE; e.IsSettled(segment) || record.Finding.GetFirstOutage() == 0 {
			record.Finding = nil
		}
	})
	o.Times[segment] = term.SegmentTimes{LostAfter: state.Never, ChangedBefore: o.Now}
	o.removeVoidTests(e, segment)
	if wasHeld {
		o.endOperatorHolds(segment)
	}
	for _, id := range o.Draft.PlansServing(segment) {
		o.DuePlans.Schedule(id, o.Now)
	}
	for _, sw := range o.Model.Segments[segment].Switches {
		o.WakeSwitch(sw)
		o.compactions.Schedule(sw, o.Now+compactionDelay)
	}
	if feeder := o.Model.Segments[segment].Feeder; o.Draft.Feeder(feeder).ReturnRequested {
		o.DueFeeders.Schedule(feeder, o.Now)
	}
}

// holdBehind holds the segments whose supply a person has cut by opening sw.
func (o *Observer) holdBehind(sw grid.SwitchIndex) {
	device, e := &o.Model.Switches[sw], o.NewEstimate()
	for _, segment := range device.Segments {
		isSighted := o.Draft.Switch(sw).Inferred != nil && !o.Draft.IsDead(device.Across(segment))
		if !o.Draft.Switch(sw).Held || !o.Draft.IsDead(segment) || !isSighted && !e.HasCutSupply(sw, segment) {
			continue
		}
		// A person's later open within the outage may be logged before this one.
		outage := e.ListTripSegments(segment)
		wasClosed := func(boundary grid.SwitchIndex, far grid.SegmentIndex) bool {
			return o.Draft.IsDead(far) && (o.Draft.IsClosed(boundary) || boundary != sw && o.Draft.Switch(boundary).Held && slices.Contains(outage, far))
		}
		for _, member := range o.Walker.Walk(wasClosed, segment).Segments {
			o.Draft.UpdateSegment(member, func(record *statepb.Segment) {
				record.Held, record.HeldByOpen = true, record.HeldByOpen || !record.Held
			})
		}
	}
}

// endOperatorHolds follows the return of supply to a held segment, which only a person can cause.
// A switch that was opened by hand stays held, since a crew may be working at it.
func (o *Observer) endOperatorHolds(segment grid.SegmentIndex) {
	for _, sw := range o.Model.Segments[segment].Switches {
		if o.Draft.Switch(sw).HeldByOperator && !o.Draft.Segment(o.Model.Switches[sw].Across(segment)).Held {
			o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Held, record.HeldByOperator = false, false })
		}
	}
}
