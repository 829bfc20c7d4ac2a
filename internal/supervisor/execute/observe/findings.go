package observe

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

// A verdict is derived from events, so the entry that drops any first logs the verdicts that rest on them.

func (o *Observer) carryFindingsAt(sw grid.SwitchIndex) state.Findings {
	return o.CarryFindings(o.Model.Switches[sw].Segments[:])
}

func isPending(f state.SegmentFinding) bool {
	return f.Finding.GetVerdict() == statepb.Finding_VERDICT_PENDING
}

// carrySettledFindings precedes a person's report of the position of sw. No event is dropped, so a pending verdict needs no finding,
// unless no switch observed its outage: the report may remove the sighting that implies it. That segment stays unproved, and later reports may revise that.
// An unanswered test may have yet to happen, so no segment is logged as reached by it.
func (o *Observer) carrySettledFindings(sw grid.SwitchIndex) {
	findings, e := o.carryFindingsAt(sw), o.NewEstimate()
	for _, f := range findings.Segments {
		if isPending(f) && e.NeedsUnprovedFinding(f.Segment) {
			f.Finding.Verdict = statepb.Finding_VERDICT_UNPROVED
		}
	}
	findings.Segments = slices.DeleteFunc(findings.Segments, isPending)
	findings.Tests = slices.DeleteFunc(findings.Tests, (*statepb.FailedTest).GetAssumed)
	o.putFindings(findings)
}

// carryMarkedFault logs the finding of a new suspect that only a closed mark joins to a source, since a neighbour's
// next supply would clear it.
func (o *Observer) carryMarkedFault(segment grid.SegmentIndex) {
	if o.Walker.WalkClosed(o.Draft.MayBeClosed, segment).IsSupplied() &&
		!o.Walker.WalkClosed(o.mayBeClosedWithoutMark, segment).IsSupplied() {
		findings := o.CarryFindings([]grid.SegmentIndex{segment}).Segments
		o.putFindings(state.Findings{Segments: slices.DeleteFunc(findings, func(f state.SegmentFinding) bool { return f.Finding.GetVerdict() < statepb.Finding_VERDICT_IN_ZONE })})
	}
}

func (o *Observer) putFindings(findings state.Findings) {
	for _, f := range findings.Segments {
		if !reflect.DeepEqual(f.Finding, o.Draft.Segment(f.Segment).Finding) {
			o.StampLogTime()
			o.Logger.Debug("finding carried", "segment", o.Model.SegmentID(f.Segment), "finding", f.Finding)
			o.Draft.UpdateSegment(f.Segment, func(record *statepb.Segment) { record.Finding = f.Finding })
		}
	}
	for _, test := range findings.Tests {
		if !slices.ContainsFunc(o.Draft.FailedTestsOf(grid.SegmentIndex(test.Segments[0])), func(logged *statepb.FailedTest) bool {
			return logged.Id == test.Id && logged.CabinetMs == test.CabinetMs && slices.Equal(logged.Segments, test.Segments) &&
				slices.Equal(logged.Certain, test.Certain) && slices.Equal(logged.Passed, test.Passed)
		}) {
			o.Draft.PutFailedTest(test)
		}
	}
}

// freezeFindings follows the drop of the events for which findings were carried. If the remaining
// events alone now clear a suspect, make one, or locate a fault, they may not revise its finding that way.
func (o *Observer) freezeFindings(findings state.Findings) {
	e := o.NewEstimate()
	var frozen state.Findings
	for _, f := range findings.Segments {
		wasClear := f.Finding.GetVerdict() == statepb.Finding_VERDICT_CLEAR
		allowedLineTest := f.Finding.GetVerdict() == statepb.Finding_VERDICT_DOUBTFUL || f.Finding.GetVerdict() == statepb.Finding_VERDICT_UNPROVED
		hasLostContradiction := allowedLineTest && e.GetVerdict(f.Segment) >= estimate.InZone
		if f.Finding == nil || wasClear == (e.CheckJoin([]grid.SegmentIndex{f.Segment}) == nil) && !hasLostContradiction {
			continue
		}
		f.Finding = f.Finding.CloneVT()
		f.Finding.CanClear, f.Finding.CanRise = false, f.Finding.CanRise && !wasClear && !hasLostContradiction
		frozen.Segments = append(frozen.Segments, f)
	}
	o.putFindings(frozen)
}

// unfreezeFindings follows the newly logged events of sw. Fault current among them may
// be a late report that locates a fault, so the unproved findings that may rest on it can rise again.
func (o *Observer) unfreezeFindings(sw grid.SwitchIndex, events []switchio.Event) {
	sides := o.Model.Switches[sw].Segments[:]
	isFrozen := func(segment grid.SegmentIndex) bool {
		finding := o.Draft.Segment(segment).Finding
		return finding.GetVerdict() == statepb.Finding_VERDICT_UNPROVED && !finding.CanRise
	}
	if !slices.ContainsFunc(events, hasFaultCurrent) ||
		!slices.ContainsFunc(sides, func(segment grid.SegmentIndex) bool { return o.Draft.Segment(segment).Finding != nil }) ||
		!slices.ContainsFunc(o.Walker.Walk(func(_ grid.SwitchIndex, far grid.SegmentIndex) bool { return o.Draft.IsDead(far) }, sides...).Segments, isFrozen) {
		return
	}
	var unfrozen state.Findings
	for _, segment := range o.NewEstimate().ListDependentSegments(sides) {
		if isFrozen(segment) {
			finding := o.Draft.Segment(segment).Finding.CloneVT()
			finding.CanRise = true
			unfrozen.Segments = append(unfrozen.Segments, state.SegmentFinding{Segment: segment, Finding: finding})
		}
	}
	o.putFindings(unfrozen)
}

func hasFaultCurrent(event switchio.Event) bool {
	return event.Passage != switchio.NoPassage || event.Cause == switchio.CauseProtection
}

// maxOpenSwitchCount is how many open switches may lie between a dropped event and a verdict that is compared across the drop.
const maxOpenSwitchCount = 3

// carryNearbyFindings returns the findings of the dead segments near switches. Switching, and earlier drops, may have
// separated them from switches since a trip that they shared, so that ListDependentSegments omits them. It changes nothing.
func (o *Observer) carryNearbyFindings(switches ...grid.SwitchIndex) []state.SegmentFinding {
	nearby := o.Walker.WalkClosed(o.Draft.MayBeClosed, o.listSides(switches)...).Segments
	for range maxOpenSwitchCount {
		nearby = o.Walker.WalkClosed(o.Draft.MayBeClosed, o.listAdjacentSegments(nearby)...).Segments
	}
	return o.CarryFindings(slices.DeleteFunc(nearby, func(segment grid.SegmentIndex) bool {
		return !o.Draft.IsDead(segment) || o.Draft.Laterals.Contains(segment)
	})).Segments
}

// restoreChangedVerdicts follows a drop of events. It logs those of the earlier findings whose verdicts the drop has changed, with the rest of their sections.
func (o *Observer) restoreChangedVerdicts(earlier []state.SegmentFinding) {
	e := o.NewEstimate()
	var changed []grid.SegmentIndex
	for _, f := range earlier {
		if f.Finding != nil && e.GetCarriedVerdict(f.Segment) != estimate.Verdict(f.Finding.Verdict) {
			changed = append(changed, f.Segment)
		}
	}
	dependent := e.ListDependentSegments(changed)
	restored := state.Findings{Segments: slices.DeleteFunc(earlier, func(f state.SegmentFinding) bool {
		return !slices.Contains(changed, f.Segment) && (isPending(f) || !slices.Contains(dependent, f.Segment))
	})}
	for _, f := range restored.Segments {
		// A finding covers an inherited loss only if it is no older than that of the loss's origin.
		if f.Finding != nil && f.Finding.Verdict == statepb.Finding_VERDICT_CLEAR {
			f.Finding.LogTimeMs = term.RoundUpMS(o.StampLogTime())
		}
	}
	o.putFindings(restored)
	o.freezeFindings(restored)
}

// carryPastRecord precedes the replacement of the whole record of sw, and of its clock.
func (o *Observer) carryPastRecord(sw grid.SwitchIndex) state.Findings {
	findings := o.carryFindingsAt(sw)
	// A fault that awaited reports may yet locate needs no finding, unless this record shows its current.
	var flaggedSides []grid.SegmentIndex
	for side, segment := range o.Model.Switches[sw].Segments {
		if hasPassageSinceSupply(o.Draft.Observation(sw).Events, grid.Side(side)) {
			flaggedSides = append(flaggedSides, segment)
		}
	}
	dependent := o.NewEstimate().ListDependentSegments(flaggedSides)
	findings.Segments = slices.DeleteFunc(findings.Segments, func(f state.SegmentFinding) bool { return isPending(f) && !slices.Contains(dependent, f.Segment) })
	if o.Draft.Switch(sw).Unverified && (o.Draft.Policy().UnprovedFrom == 0 || o.MayTestLine(sw) && !o.IsLogProvedComplete()) {
		o.assumeLostTestBy(sw)
	}
	for _, test := range findings.Tests {
		if grid.SwitchIndex(test.Switch) == sw {
			test.CabinetMs = 0
		}
	}
	o.putFindings(findings)
	return findings
}

// hasPassageSinceSupply reports that events end dead on side, with a passage or a trip since the voltage last returned there.
func hasPassageSinceSupply(events []switchio.Event, side grid.Side) bool {
	if len(events) == 0 || events[len(events)-1].Live[side] {
		return false
	}
	hasBeenLive := false
	for _, event := range slices.Backward(events) {
		if hasFaultCurrent(event) {
			return true
		}
		if hasBeenLive && !event.Live[side] {
			break
		}
		hasBeenLive = hasBeenLive || event.Live[side]
	}
	return false
}

// extendFindings precedes a person's report that sw is closed. The close came earlier, so a fault that was placed on one side may lie on the other.
func (o *Observer) extendFindings(sw grid.SwitchIndex) {
	e, device := o.NewEstimate(), &o.Model.Switches[sw]
	if o.UsesCounts {
		o.extendRestrictions(sw)
		return
	}
	var extended state.Findings
	for _, side := range device.Segments {
		verdict := min(o.Draft.Segment(side).Finding.GetVerdict(), statepb.Finding_VERDICT_IN_ZONE)
		if verdict == statepb.Finding_VERDICT_CLEAR || !o.Draft.IsDead(side) {
			continue
		}
		isUnindicated := func(other grid.SwitchIndex) bool {
			return o.Draft.MayBeClosed(other) && (o.Contacts.IsSilent(other) || o.Draft.Switch(other).IndicatorBad)
		}
		for _, segment := range o.Walker.WalkClosed(isUnindicated, device.Across(side)).Segments {
			record := o.Draft.Segment(segment)
			if o.wasJudgedAsClosed(sw, side) && o.wasJudgedAsClosed(sw, segment) {
				continue
			}
			if record.Dead && !o.Draft.Laterals.Contains(segment) && record.Finding.GetVerdict() < verdict &&
				e.MayShareFault(segment, side) {
				finding := cmp.Or(record.Finding.CloneVT(), &statepb.Finding{})
				o.raiseFinding(finding, verdict)
				extended.Segments = append(extended.Segments, state.SegmentFinding{Segment: segment, Finding: finding})
			}
		}
	}
	o.putFindings(extended)
}

func (o *Observer) extendRestrictions(sw grid.SwitchIndex) {
	e, device, mark := o.NewEstimate(), &o.Model.Switches[sw], o.Draft.Switch(sw).Inferred
	wasJudgedAsClosed := func(segment grid.SegmentIndex) bool {
		record := o.Draft.Segment(segment)
		return mark.GetByPerson() && mark.LastOpenMs == 0 && record.Restriction.GetImposedMs() == 0 &&
			max(record.ProvedMs, record.Restriction.GetRaisedMs()) <= mark.LogTimeMs
	}
	isUnindicated := func(other grid.SwitchIndex) bool {
		return o.Draft.MayBeClosed(other) && (o.Contacts.IsSilent(other) || o.Draft.Switch(other).IndicatorBad)
	}
	verdicts := [2]estimate.Verdict{e.GetCarriedVerdict(device.Segments[0]), e.GetCarriedVerdict(device.Segments[1])}
	for index, side := range device.Segments {
		verdict := min(verdicts[index], estimate.InZone)
		if verdict == estimate.Clear || verdict == estimate.Pending || !o.Draft.IsDead(side) {
			continue
		}
		for _, segment := range o.Walker.WalkClosed(isUnindicated, device.Across(side)).Segments {
			if o.Draft.IsDead(segment) && !o.Draft.Laterals.Contains(segment) && e.GetCarriedVerdict(segment) < verdict &&
				(!wasJudgedAsClosed(side) || !wasJudgedAsClosed(segment)) && e.MayShareFault(segment, side) {
				o.Judge.Impose(segment, statepb.Restriction_Verdict(verdict))
			}
		}
	}
}

// wasJudgedAsClosed reports that the finding of segment rests on outages before the open mark of sw, until which sw counted as closed.
func (o *Observer) wasJudgedAsClosed(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	mark, finding := o.Draft.Switch(sw).Inferred, o.Draft.Segment(segment).Finding
	return mark.GetByPerson() && mark.LastOpenMs == 0 && finding.GetFirstOutage() != 0 && finding.LogTimeMs <= mark.LogTimeMs
}

// markLateralsUnproved follows the location of a fault in segment. A crew may have closed an open switch beside it with no mark,
// so the fault may lie behind that switch if no sensor there would have shown the supply.
func (o *Observer) markLateralsUnproved(segment grid.SegmentIndex) {
	var raised state.Findings
	for _, sw := range o.Model.Segments[segment].Switches {
		for _, member := range o.Draft.ListUnsensedLateral(o.Walker, sw, segment) {
			if e := o.NewEstimate(); e.GetCarriedVerdict(member) <= estimate.Unproved && !e.IsUnprovedBehindMark(member) && e.MayShareFault(member, segment) {
				if o.UsesCounts {
					o.Judge.Impose(member, statepb.Restriction_VERDICT_UNPROVED)
					continue
				}
				raised.Segments = append(raised.Segments, state.SegmentFinding{Segment: member, Finding: o.newUnprovedFinding(e, member)})
			}
		}
	}
	o.putFindings(raised)
}

// maxMarkDelay is how long after an open its mark still reinstates a fault.
const maxMarkDelay = 24 * time.Hour

// reinstateFaults follows a person's report that sw is open. The open came earlier, so a supply that was assumed to pass sw may never have done so.
func (o *Observer) reinstateFaults(sw grid.SwitchIndex) {
	isManualJoint := func(other grid.SwitchIndex) bool { return !o.Model.Switches[other].Remote && o.Draft.IsClosed(other) }
	joined := slices.Clone(o.Walker.WalkClosed(isManualJoint, o.Model.Switches[sw].Segments[:]...).Segments)
	hasOnlyMarkedSupply := func(segment grid.SegmentIndex) bool {
		return slices.Contains(joined, segment) && !o.Walker.WalkClosed(o.mayBeClosedWithoutMark, segment).IsSupplied()
	}
	for _, segment := range slices.Clone(o.Walker.WalkClosed(o.Draft.MayBeClosed, o.Model.Switches[sw].Segments[:]...).Segments) {
		if record := o.Draft.Segment(segment); record.AssumedSupplyMs > record.RepairedMs && (record.Dead || hasOnlyMarkedSupply(segment)) &&
			o.StampLogTime() < term.FromMS(record.AssumedSupplyMs)+maxMarkDelay {
			o.markInZone(segment)
		}
	}
	// An earlier closed mark hides the outage that the open would imply, and with it the verdict of a fault that only a silent controller sensed.
	for _, side := range o.Model.Switches[sw].Segments {
		if !o.NewEstimate().MayHaveFedUnseenFault(o.Model.Switches[sw].Across(side), o.StampLogTime()) {
			continue
		}
		for _, segment := range slices.Clone(o.Walker.WalkClosed(isManualJoint, side).Segments) {
			if e := o.NewEstimate(); hasOnlyMarkedSupply(segment) && !o.Draft.Laterals.Contains(segment) &&
				!e.IsDead(segment) && !e.IsSensed(segment) && e.GetCarriedVerdict(segment) == estimate.Clear {
				if o.UsesCounts {
					o.Judge.Impose(segment, statepb.Restriction_VERDICT_UNPROVED)
					continue
				}
				finding := o.newUnprovedFinding(e, segment)
				finding.CanRise = true
				o.putFindings(state.Findings{Segments: []state.SegmentFinding{{Segment: segment, Finding: finding}}})
			}
		}
	}
}

// mayBeClosedWithoutMark reports that sw may be closed, and that this position does not rest on a closed mark, which may precede its close.
func (o *Observer) mayBeClosedWithoutMark(sw grid.SwitchIndex) bool {
	device := &o.Model.Switches[sw]
	return o.Draft.MayBeClosed(sw) && (device.Remote || !o.Draft.IsClosed(sw) || !device.NormallyOpen && o.Draft.Switch(sw).Inferred == nil)
}

// raiseFinding gives finding a verdict that rests on no recorded outage, so that only a later repair report or supply ends it.
func (o *Observer) raiseFinding(finding *statepb.Finding, verdict statepb.Finding_Verdict) {
	finding.Verdict, finding.CanClear, finding.LogTimeMs = verdict, false, term.RoundUpMS(o.StampLogTime())
	finding.FirstOutage, finding.Trippers, finding.HasNoTrip = 0, nil, false
}

// newUnprovedFinding returns a finding for the unsensed segment that only a later repair report or supply ends.
// It has the outage numbers of a carried one, so that the remains of earlier losses are not judged again.
func (o *Observer) newUnprovedFinding(e *estimate.Estimate, segment grid.SegmentIndex) *statepb.Finding {
	firstOutage := uint32(1)
	if e.IsMeasured(segment) { // The supply that ended an earlier outage must not end the finding.
		firstOutage += o.Draft.Segment(segment).OutageCount
	}
	return &statepb.Finding{Verdict: statepb.Finding_VERDICT_UNPROVED, FirstOutage: firstOutage, CanRise: e.MayGainReports(segment), LogTimeMs: term.RoundUpMS(o.StampLogTime())}
}

// CounterIndicatorMarks names the count of the changes by MarkIndicator.
const CounterIndicatorMarks = "indicator_mark_changed"

// MarkIndicator sets whether the fault indicator of sw is ignored. The mark applies to past events too, but lowers no verdict.
func (o *Observer) MarkIndicator(sw grid.SwitchIndex, isBad bool) {
	if o.Draft.Switch(sw).IndicatorBad == isBad {
		return
	}
	o.Counters[CounterIndicatorMarks]++
	if o.UsesCounts {
		o.Judge.MarkIndicator(sw, isBad)
		o.deriveSupply()
		return
	}
	findings, sides := o.carryFindingsAt(sw), o.Model.Switches[sw].Segments
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.IndicatorBad = isBad })
	e := o.NewEstimate()
	var kept state.Findings
	for _, f := range findings.Segments {
		switch {
		case f.Finding == nil || isPending(f):
			continue
		case e.GetVerdict(f.Segment) < estimate.Verdict(f.Finding.Verdict):
			f.Finding.CanRise, f.Finding.CanClear = true, false
		case isBad && (slices.Contains(sides[:], f.Segment) || !e.IsMeasured(f.Segment)) && o.Draft.Segment(f.Segment).Finding != nil:
			f.Finding.CanRise = true
		default:
			continue
		}
		kept.Segments = append(kept.Segments, f)
	}
	o.putFindings(kept)
}

// RecordPassedSegments logs, before a repair of segment, in which failed tests it has since had a lasting supply. Its repair does not explain those.
func (o *Observer) RecordPassedSegments(segment grid.SegmentIndex) {
	tests := o.Draft.FailedTestsOf(segment)
	for index, set := range o.NewEstimate().ListFailedSets(segment) {
		if slices.Contains(set.Exonerated, segment) && !slices.Contains(set.Passed, segment) {
			test := tests[index].CloneVT()
			test.Passed = append(test.Passed, int32(segment))
			o.Draft.PutFailedTest(test)
		}
	}
}

// markUnsensedUnproved makes the next close onto segment need a line test or a repair report, unless a sensor shows
// its supply. It lowers no verdict.
func (o *Observer) markUnsensedUnproved(segment grid.SegmentIndex) {
	if e := o.NewEstimate(); o.UsesCounts && !e.IsSensedLive(segment) {
		o.Judge.Impose(segment, statepb.Restriction_VERDICT_UNPROVED)
	} else if !e.IsSensedLive(segment) && e.GetCarriedVerdict(segment) <= estimate.Unproved {
		o.putFindings(state.Findings{Segments: []state.SegmentFinding{{Segment: segment,
			Finding: o.newUnprovedFinding(e, segment)}}})
	}
}

func (o *Observer) markInZone(segment grid.SegmentIndex) {
	if o.UsesCounts {
		o.Judge.Impose(segment, statepb.Restriction_VERDICT_IN_ZONE)
		o.changed = append(o.changed, segment)
		return
	}
	finding := &statepb.Finding{Verdict: statepb.Finding_VERDICT_IN_ZONE, LogTimeMs: term.RoundUpMS(o.StampLogTime())}
	o.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.Finding = finding })
	o.changed = append(o.changed, segment)
	o.WakeSegment(segment)
}
