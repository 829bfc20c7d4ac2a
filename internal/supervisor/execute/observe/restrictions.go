package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/zone"
)

// This file imposes the restrictions whose cause is a person's report, and no count.

// extendRestrictions precedes a person's report that sw is closed. The close came earlier, so a fault that was placed
// on one side may lie on the other.
func (o *Observer) extendRestrictions(sw grid.SwitchIndex) {
	e, device, mark := o.NewEstimate(), &o.Model.Switches[sw], o.Draft.Switch(sw).Inferred
	wasJudgedAsClosed := func(segment grid.SegmentIndex) bool {
		record := o.Draft.Segment(segment)
		return mark.GetByPerson() && mark.LastOpenMs == 0 && record.Restriction.GetImposedMs() == 0 &&
			max(record.ProvedMs, record.Restriction.GetRaisedMs()) <= mark.LogTimeMs
	}
	// Beyond a controller that may yet report, the mark is a possible supply, and the counts decide.
	isUnindicated := func(other grid.SwitchIndex) bool {
		return o.Draft.MayBeClosed(other) && (o.Contacts.IsSilent(other) || o.Draft.Switch(other).IndicatorBad)
	}
	verdicts := [2]estimate.Verdict{e.GetLoggedVerdict(device.Segments[0]), e.GetLoggedVerdict(device.Segments[1])}
	for index, side := range device.Segments {
		verdict := min(verdicts[index], estimate.InZone)
		if verdict == estimate.Clear || verdict == estimate.Pending || !o.Draft.IsDead(side) {
			continue
		}
		for _, segment := range o.Walker.WalkClosed(isUnindicated, device.Across(side)).Segments {
			if o.Draft.IsDead(segment) && !o.Draft.Laterals.Contains(segment) &&
				e.GetLoggedVerdict(segment) < verdict &&
				(!wasJudgedAsClosed(side) || !wasJudgedAsClosed(segment)) &&
				e.MayShareFault(segment, side) {
				o.Judge.ImposeUntilReported(segment, statepb.Restriction_Verdict(verdict))
			}
		}
	}
}

// markLateralsUnproved follows the location of a fault in segment. A crew may have closed an open switch beside it with no mark,
// so the fault may lie behind that switch if no sensor there would have shown the supply.
func (o *Observer) markLateralsUnproved(segment grid.SegmentIndex) {
	for _, sw := range o.Model.Segments[segment].Switches {
		for _, member := range o.Draft.ListUnsensedLateral(o.Walker, sw, segment) {
			if e := o.NewEstimate(); e.GetLoggedVerdict(member) <= estimate.Unproved &&
				!e.IsUnprovedBehindMark(member) &&
				e.MayShareFault(member, segment) {
				o.Judge.Impose(member, statepb.Restriction_VERDICT_UNPROVED)
			}
		}
	}
}

// recordUnsensedSuspects precedes the end of the outage of segment. If a fault is located in its zone, as during a
// reclosing sequence, an open with no mark yet may have cut that fault off with a part that no controller senses.
func (o *Observer) recordUnsensedSuspects(e *estimate.Estimate, segment grid.SegmentIndex) {
	if e.GetLoggedVerdict(segment) < estimate.InZone {
		return
	}
	for _, member := range zone.Find(o.Model, o.Draft.IsClosed, segment).Segments {
		if o.Draft.IsDead(member) && !e.IsSensed(member) {
			o.recordAssumedSupply(member)
		}
	}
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
	// A supply that went on through a controller in contact was measured there.
	beside := o.Walker.WalkClosed(func(other grid.SwitchIndex) bool {
		return o.Draft.MayBeClosed(other) && o.Contacts.IsSilent(other)
	}, o.Model.Switches[sw].Segments[:]...).Segments
	if o.Draft.Laterals.ContainsSwitch(&o.Model.Switches[sw]) { // No other supply can have passed it.
		beside = o.listPossiblySupplied(sw)
	}
	for _, segment := range slices.Clone(beside) {
		record := o.Draft.Segment(segment)
		if record.AssumedSupplyMs > record.RepairedMs && (record.Dead || hasOnlyMarkedSupply(segment)) &&
			o.StampLogTime() < term.FromMS(record.AssumedSupplyMs)+maxMarkDelay &&
			!o.hasPassedMeasuredSupply(sw, joined, record.AssumedSupplyMs) && !o.hasSharedMeasuredSupply(sw, segment) {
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
				!e.IsDead(segment) && !e.IsSensed(segment) && e.GetLoggedVerdict(segment) == estimate.Clear {
				o.Judge.Impose(segment, statepb.Restriction_VERDICT_UNPROVED)
			}
		}
	}
}

// hasPassedMeasuredSupply reports that one of segments has measured a lasting supply since the log time sinceMS, and
// that this supply can only have passed sw.
func (o *Observer) hasPassedMeasuredSupply(sw grid.SwitchIndex, segments []grid.SegmentIndex, sinceMS uint64) bool {
	e := o.NewEstimate()
	return slices.ContainsFunc(segments, func(sensor grid.SegmentIndex) bool {
		return !o.Draft.Laterals.Contains(sensor) && e.IsMeasured(sensor) &&
			e.HasLastingSupplySince(sensor, term.FromMS(sinceMS)) &&
			!o.mayBypass(e, sensor, func(other grid.SwitchIndex, _ grid.SegmentIndex) bool { return other == sw })
	})
}

// hasSharedMeasuredSupply reports a segment of an ordinary lateral whose anchor has measured a lasting supply since the
// assumed one. Whatever path that took, no open of sw, a switch of the trunk, kept it from the lateral.
func (o *Observer) hasSharedMeasuredSupply(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	if !o.Draft.Laterals.Contains(segment) || o.Draft.Laterals.ContainsSwitch(&o.Model.Switches[sw]) {
		return false
	}
	e, anchor := o.NewEstimate(), o.Draft.Laterals.GetAnchor(segment)
	return e.IsMeasured(anchor) && e.HasLastingSupplySince(anchor, term.FromMS(o.Draft.Segment(segment).AssumedSupplyMs))
}

// mayBeClosedWithoutMark reports that sw may be closed, and that this position does not rest on a closed mark, which may precede its close.
func (o *Observer) mayBeClosedWithoutMark(sw grid.SwitchIndex) bool {
	device := &o.Model.Switches[sw]
	return o.Draft.MayBeClosed(sw) &&
		(device.Remote || !o.Draft.IsClosed(sw) || !device.NormallyOpen && o.Draft.Switch(sw).Inferred == nil)
}

// CounterIndicatorMarks names the count of the changes by MarkIndicator.
const CounterIndicatorMarks = "indicator_mark_changed"

// MarkIndicator sets whether the fault indicator of sw is ignored. The mark applies to past events too, but lowers no verdict.
func (o *Observer) MarkIndicator(sw grid.SwitchIndex, isBad bool) {
	if o.Draft.Switch(sw).IndicatorBad == isBad {
		return
	}
	o.Counters[CounterIndicatorMarks]++
	o.Judge.MarkIndicator(sw, isBad)
	o.deriveSupply()
}

// markUnsensedUnproved makes the next close onto segment need a line test or a repair report, unless a sensor shows
// its supply.
func (o *Observer) markUnsensedUnproved(segment grid.SegmentIndex) {
	if !o.NewEstimate().IsSensedLive(segment) {
		o.Judge.Impose(segment, statepb.Restriction_VERDICT_UNPROVED)
	}
}

func (o *Observer) markInZone(segment grid.SegmentIndex) {
	o.Judge.Impose(segment, statepb.Restriction_VERDICT_IN_ZONE)
	o.changed = append(o.changed, segment)
}
