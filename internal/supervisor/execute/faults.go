package execute

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/locate"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// holdsFault reports that the log marks segment as suspect, doubtful or faulted.
func (l *Leader) holdsFault(segment grid.SegmentIndex) bool {
	condition := l.draft.Segment(segment).Condition
	return condition != statepb.Condition_CONDITION_NONE && condition != statepb.Condition_CONDITION_REPAIRED
}

// holdsKnownFault is holdsFault without the doubtful segments, which a line test may clear.
func (l *Leader) holdsKnownFault(segment grid.SegmentIndex) bool {
	return l.holdsFault(segment) && l.draft.Segment(segment).Condition != statepb.Condition_CONDITION_DOUBTFUL
}

// isAwaitingReports reports a dead segment whose own indications have not all arrived.
func (l *Leader) isAwaitingReports(segment grid.SegmentIndex) bool {
	return l.draft.IsDead(segment) && (l.verdicts[segment] == locate.Pending || l.verdicts[segment] == locate.Provisional)
}

// locateFaults judges the segments of a dead area, and logs those that are faulted.
func (l *Leader) locateFaults(area []grid.SegmentIndex) {
	for _, segment := range area {
		l.spreadLoss(segment)
		for _, sw := range l.model.Segments[segment].Switches {
			if device := &l.model.Switches[sw]; l.isSilent(sw) && (device.Remote || device.IsProtective()) {
				l.resolveSilentSwitch(sw)
			}
			if pending := l.draft.Switch(sw).Pending; pending.GetClose() && pending.Energizes[0] != int32(segment) {
				for _, energized := range pending.Energizes {
					l.reviews[energized].supplyLostAt = max(l.reviews[energized].supplyLostAt, l.Links.LostAfter(segment))
				}
			}
		}
	}
	l.traceSupplyCuts(area)
	l.traceInterruptions(area)
	verdicts := l.locator.Locate(evidence{l}, area)
	for _, segment := range area {
		verdict, condition := verdicts[segment], l.draft.Segment(segment).Condition
		if verdict.IsHealthy() {
			// The present indications would withdraw a mere suspicion, once a reboot has erased the earlier ones.
			if verdict = l.judgeEarlierOutage(segment, verdict); verdict == locate.Faulted && condition < statepb.Condition_CONDITION_FAULTED {
				condition = statepb.Condition_CONDITION_FAULTED
				l.recordLocatedFault(segment, condition)
			}
		}
		l.verdicts[segment] = l.requireLineTest(segment, verdict)
		l.reviews[segment].isInZone = verdict == locate.InZone || verdict == locate.Pending && l.reviews[segment].isInZone
		switch {
		case verdict == locate.Faulted && condition == statepb.Condition_CONDITION_NONE:
			l.recordLocatedFault(segment, statepb.Condition_CONDITION_SUSPECT)
		case verdict == locate.Doubtful && condition <= statepb.Condition_CONDITION_SUSPECT:
			l.setCondition(segment, statepb.Condition_CONDITION_DOUBTFUL)
		case condition <= statepb.Condition_CONDITION_SUSPECT && (evidence{l}).IsRepaired(segment):
			l.setCondition(segment, statepb.Condition_CONDITION_REPAIRED)
		case verdict.IsHealthy() && condition == statepb.Condition_CONDITION_SUSPECT:
			l.reviewSuspicion(segment, verdict)
		}
	}
	l.reviewFailedTests(area)
}

// recordLocatedFault logs a fault that indications have shown, and the outage in which they did.
func (l *Leader) recordLocatedFault(segment grid.SegmentIndex, condition statepb.Condition) {
	l.setCondition(segment, condition)
	l.removeTestsExplainedByTrip(segment)
	l.recordFaultTime(segment)
	losses := l.listReportedLosses(segment)
	l.draft.UpdateSegment(segment, func(record *statepb.Segment) {
		record.SuspectLosses, record.SuspectEventMs = losses, l.draft.ToEventMS(l.getLossTime(segment))
	})
}

func (l *Leader) setCondition(segment grid.SegmentIndex, condition statepb.Condition) {
	l.draft.UpdateSegment(segment, func(record *statepb.Segment) {
		record.Condition, record.TestedEventMs, record.SuspectLosses, record.SuspectEventMs = condition, 0, nil, 0
	})
	l.Logger.Debug("segment condition changed", "segment", l.model.SegmentID(segment), "condition", condition)
}
