package outage

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/zone"
)

// passesSupply reports a switch that is known to be closed, and that has not blown since.
func passesSupply(s *timeline.Switch) bool { return s.IsKnownClosed() && !s.HasBlown }

// spreadSupply decides the supply of a section. It spreads from the sources and the segments that are measured live
// to those whose own observations are missing or older.
func (v *View) spreadSupply(section []*member) {
	// An unmeasured suspect stays dead until its repair report, but passes on the supply of a marked close.
	type front struct {
		member, witness *member
		isBehindSuspect bool
		// isBehindFuse means that the supply has passed a fuse since witness.
		isBehindFuse bool
	}
	isLiveBreaker := func(t timeline.Terminal) bool {
		return t.IsKnownClosed() && v.timeline.IsSource(t.GetFarSegment()) && !v.facts.IsSourceLost(t.GetFarSegment())
	}
	var fronts []front
	for _, m := range section {
		if m.isDecided = true; m.isMeasuredLive() && !v.hasFaultAfterRecords(m) && !v.hasMissedSourceLoss(m) {
			m.isLive, fronts = true, append(fronts, front{member: m, witness: m})
		} else if !timeline.IsDeadPhase(m.Phase) && slices.ContainsFunc(m.Terminals, isLiveBreaker) {
			m.isLive, fronts = true, append(fronts, front{member: m})
		}
	}
	for next := 0; next < len(fronts); next++ {
		witness, isBehindSuspect := fronts[next].witness, fronts[next].isBehindSuspect
		for _, t := range fronts[next].member.Terminals {
			far := v.members.Get(t.GetFarSegment())
			if far == nil || far.isLive || !passesSupply(t.Switch) {
				continue
			}
			// A fuse may have blown before the outage of witness, and the report of far will tell.
			isBehindFuse := fronts[next].isBehindFuse || zone.IsFuse(t.Device)
			if isBehindFuse && timeline.IsDeadPhase(far.Phase) && far.HasSensor() {
				continue
			}
			// Behind a suspect the supply is unproved, so it ends no fault or failed test.
			mayPass := !isBehindSuspect ||
				far.Phase == timeline.Unmeasured && !v.facts.HasOpenTest(far.Index) &&
					!v.facts.MayBeSuspected(far.Index)
			switch {
			case mayPass && !v.keepsFault(far, t, witness) && v.receivesSupply(far, t, witness):
				far.isLive, fronts = true, append(fronts, front{far, witness, isBehindSuspect, isBehindFuse})
			case !far.HasSensor() && !t.Device.Remote && !t.Device.IsProtective() && (t.Sighting != nil || isBehindSuspect) &&
				(v.facts.MayBeSuspected(far.Index) || v.hasFailedTestBehindMark(far)) &&
				!slices.ContainsFunc(fronts, func(f front) bool { return f.member == far }):
				fronts = append(fronts, front{far, witness, true, isBehindFuse})
			}
		}
	}
}

// hasMissedSourceLoss reports that m and all that is joined to it have no sensor, and that their source is lost.
func (v *View) hasMissedSourceLoss(m *member) (isLost bool) {
	if m.MayHaveSensor() {
		return false
	}
	v.timeline.Walk(m.Index, func(t timeline.Terminal) bool {
		far := t.GetFarSegment()
		isLost = isLost || t.IsKnownClosed() && v.timeline.IsSource(far) && v.facts.IsSourceLost(far)
		return t.IsKnownClosed() && !v.timeline.GetSegment(far).MayHaveSensor()
	})
	return isLost
}

// hasFaultAfterRecords reports that no switch of m is in contact, and that a restriction contradicts their records.
// Unless it locates the fault, a switch with no controller must border m, or have a sighting beside a joined segment
// that has no sensor either.
func (v *View) hasFaultAfterRecords(m *member) bool {
	if m.HasSensor() || !v.facts.IsSuspected(m.Index) && !v.hasFailedTestBehindMark(m) {
		return false
	}
	unsensed, _ := v.timeline.Walk(m.Index, func(t timeline.Terminal) bool {
		return t.IsKnownClosed() && !v.timeline.GetSegment(t.GetFarSegment()).HasSensor()
	})
	return v.facts.IsLocated(m.Index) || slices.ContainsFunc(unsensed, func(s *timeline.Segment) bool {
		return slices.ContainsFunc(s.Terminals, func(t timeline.Terminal) bool {
			return !t.Device.Remote && (s == m.Segment || t.Sighting != nil)
		})
	})
}

// keepsFault reports that far may hold a fault, which a supply that is only derived through t must not end. A silent
// switch may have tripped, and a closed mark may precede its close.
func (v *View) keepsFault(far *member, t timeline.Terminal, witness *member) bool {
	mayHaveOpened := t.IsSilent && (t.Device.IsProtective() || t.Command != nil && t.Command.CanInterrupt)
	isUnsensed := far.Phase == timeline.Unmeasured || !t.Device.Remote && !far.HasSensor()
	mayHaveTripped := len(far.missed) > 0 && witness != nil && !v.timeline.IsSettled(witness.Segment)
	return v.facts.IsLocated(far.Index) || v.facts.IsSuspected(far.Index) && (mayHaveOpened || isUnsensed) ||
		v.facts.MayBeSuspected(far.Index) &&
			(timeline.IsDeadPhase(far.Phase) || mayHaveTripped || !t.Device.Remote && t.Sighting != nil && !far.HasSensor()) ||
		v.hasFailedTestBehindMark(far) || witness != nil && !witness.HasSensor() && v.hasFaultAfterRecords(far)
}

// receivesSupply reports that the closed switch of t has probably passed to far the supply that witness measures.
func (v *View) receivesSupply(far *member, t timeline.Terminal, witness *member) bool {
	l := v.timeline
	hasReturned := witness != nil && witness.FirstPhase < witness.Phase
	isDead := timeline.IsDeadPhase(far.Phase)
	if !isDead &&
		(!hasReturned || !slices.ContainsFunc(far.missed, func(missed *loss) bool { return !missed.isSettled })) {
		return true
	}
	// A silent switch may have opened, and the segment's own report will tell.
	if !hasReturned || t.Command != nil || t.IsSilent && t.Device.Remote && far.MayHaveSensor() ||
		l.IsKnownBeyond(far.Segment, l.DatePhase(witness.Segment, witness.Phase)) {
		return false
	}
	if !isDead {
		return true
	}
	// A segment that lost voltage by itself has been cut off.
	lostAt := l.DatePhase(far.Segment, far.Phase)
	for phase := range witness.IterateOutages {
		if !l.AreApart(l.DatePhase(witness.Segment, phase), lostAt, 0) {
			return true
		}
	}
	reported, isReported := l.ReadLoss(t.GetOpposite(), far.Phase)
	return reported.FarPhase != 0 || isReported && !reported.WasClosed || !position.MayBeClosedAt(l, t.Switch, lostAt)
}

// hasFailedTestBehindMark reports that no switch measures m now, that it has an open test, and that its only known
// supply passes a switch that is marked closed. The mark may precede the close, so it ends no test.
func (v *View) hasFailedTestBehindMark(m *member) bool {
	return (m.Phase == timeline.Unmeasured || !m.HasSensor()) && v.facts.HasOpenTest(m.Index) &&
		v.HasOnlyMarkedSupplies(m.Index)
}

// HasOnlyMarkedSupplies reports that every known supply of segment passes a switch with no controller that has a mark.
func (v *View) HasOnlyMarkedSupplies(segment grid.SegmentIndex) bool {
	joined, hasSource := v.timeline.Walk(segment, func(t timeline.Terminal) bool {
		return t.IsKnownClosed() && (t.Device.Remote || t.Sighting == nil)
	})
	if hasSource {
		return false
	}
	hasClosedMark := slices.ContainsFunc(joined, func(s *timeline.Segment) bool {
		return slices.ContainsFunc(s.Terminals, func(t timeline.Terminal) bool {
			return !t.Device.Remote && t.Sighting != nil && t.Sighting.IsClosed
		})
	})
	// The record of a silent switch stays live during an outage, and a closed mark removes the loss that contradicts it.
	return !slices.ContainsFunc(joined[1:], func(s *timeline.Segment) bool {
		return v.IsMeasuredLive(s.Index) && (s.HasSensor() || !hasClosedMark)
	})
}
