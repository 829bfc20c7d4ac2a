package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/locate"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// A dead segment can be energized and trip again before the leader hears of it, as when a crew closes
// onto a fault. The second trip replaces the indications of the first, and another fault may mask that one.

// spreadLoss voids the older evidence of the dead segments that closed switches join to one that has lost supply again.
func (l *Leader) spreadLoss(segment grid.SegmentIndex) {
	lostAfter := l.Links.LostAfter(segment)
	for _, joined := range l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return l.draft.IsClosed(sw) && l.draft.IsDead(far) && l.draft.SegmentTimes(far).DiedBefore < lostAfter
	}, segment).Segments[1:] {
		l.reviews[joined].supplyLostAt = max(l.reviews[joined].supplyLostAt, lostAfter)
	}
}

// judgeEarlierOutage returns the verdict for a healthy segment, given what one trip
// showed before a close by hand and a second trip replaced the indications.
func (l *Leader) judgeEarlierOutage(segment grid.SegmentIndex, verdict locate.Verdict) locate.Verdict {
	hasEntered, isComplete, drewCurrent, suppliedFor := false, true, false, time.Duration(0)
	for _, sw := range l.model.Segments[segment].Switches {
		earlier := l.Links.Link(sw).EarlierOutage(l.model.Switches[sw].SideOf(segment))
		if earlier.PassageOut {
			return verdict
		}
		hasEntered = hasEntered || earlier.PassageIn
		suppliedFor = max(suppliedFor, earlier.SuppliedFor)
		passage := (evidence{l}).GetPassage(sw, segment)
		drewCurrent = drewCurrent || passage != locate.NoPassage
		isComplete = isComplete && (earlier.SuppliedFor > 0 || (evidence{l}).wasOpen(sw, segment)) && !l.draft.Switch(sw).IndicatorBad && passage > locate.Unavailable
	}
	// An admitted close followed a repair, or was itself the test, unless it never reached the segment.
	record := l.draft.Segment(segment)
	wasAdmitted := l.getLastColdLoad(segment).GetAdmitted() || record.AdmittedColdFactor > 0 && !(evidence{l}).isAdmittedOutage(segment, grid.None)
	mayBeRepaired := record.RepairedVersion != 0 && l.draft.LogTime(l.Links.LostAfter(segment)) < telemetry.FromMilliseconds(record.RepairedMs)+repairWindow
	switch {
	case !hasEntered && (isComplete || suppliedFor == 0 || suppliedFor > l.getMaxTripTime()) || wasAdmitted || mayBeRepaired:
		return verdict
	// A fault that was still there would have drawn current in the time that a trip takes.
	case isComplete && (drewCurrent || suppliedFor+time.Millisecond+l.Settings.SenseTime < l.Settings.TripTime || l.mayHaveMissedEntry(segment, suppliedFor)):
		return locate.Faulted
	// That current may have entered through a switch whose report of the close by hand is still on the way.
	case record.Condition == statepb.Condition_CONDITION_SUSPECT && !l.isSupplierReported(segment):
		return locate.Unproved
	default:
		return locate.Doubtful
	}
}

// mayHaveMissedEntry reports that segment had supply for about one trip, and that the indications
// of that trip end just before it. One indicator then probably missed the current.
func (l *Leader) mayHaveMissedEntry(segment grid.SegmentIndex, suppliedFor time.Duration) bool {
	return suppliedFor < l.Settings.TripTime+maxTripDelay/2+l.Settings.SenseTime && slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		far := l.model.Switches[sw].Across(segment)
		return l.draft.IsDead(far) && (l.holdsKnownFault(far) || l.verdicts[far] == locate.InZone) && evidence{l}.LostSimultaneously(segment, far)
	})
}

// isSupplierReported reports that a boundary switch of segment shows that it was closed at the present loss of supply.
func (l *Leader) isSupplierReported(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		return l.wasClosedAtLoss(sw, segment) || l.hasCutSupply(sw, segment)
	})
}

// reviewSuspicion follows indications that clear a suspect segment. Those of a later outage do not
// count, since another fault may mask this one. But if only some switches show a later loss, the suspicion
// rested on statuses of two outages, which a close by hand can put milliseconds apart.
func (l *Leader) reviewSuspicion(segment grid.SegmentIndex, verdict locate.Verdict) {
	hasSame, hasLater := false, false
	for _, current := range l.listReportedLosses(segment) {
		for _, earlier := range l.draft.Segment(segment).SuspectLosses {
			if earlier.Address == current.Address {
				hasSame, hasLater = hasSame || current.Reading == earlier.Reading, hasLater || current.Reading > earlier.Reading
			}
		}
	}
	switch {
	case l.getSupplyDuration(segment) > l.getMaxTripTime():
		l.setCondition(segment, statepb.Condition_CONDITION_NONE)
	case hasSame && hasLater || l.showsUncountedExit(segment):
		l.setCondition(segment, statepb.Condition_CONDITION_DOUBTFUL)
	case hasSame && (verdict == locate.Traversed || l.reviews[segment].isInterrupted):
		l.setCondition(segment, statepb.Condition_CONDITION_NONE)
	}
}

// showsUncountedExit reports that fault current left a suspect segment in the earlier outage, through a switch that had not reported then.
func (l *Leader) showsUncountedExit(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		return l.Links.Link(sw).EarlierOutage(l.model.Switches[sw].SideOf(segment)).PassageOut && l.findLoss(l.draft.Segment(segment).SuspectLosses, sw) == nil
	})
}

// getSupplyDuration returns how long a suspect segment had supply before a later outage, or 0 if no status tells.
func (l *Leader) getSupplyDuration(segment grid.SegmentIndex) time.Duration {
	for _, loss := range l.draft.Segment(segment).SuspectLosses {
		if sw := l.model.FindSwitchAt(int(loss.Address)); sw != grid.None && l.getTerminal(sw, segment).LossNumber > loss.Reading {
			if duration := l.Links.Link(sw).EarlierOutage(l.model.Switches[sw].SideOf(segment)).SuppliedFor; duration > 0 {
				return duration
			}
		}
	}
	return 0
}
