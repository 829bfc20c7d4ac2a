package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// A crew's close can widen a line test that is under way.

// hasMovedUnseen reports that the contacts of a switch logged as open have moved since it opened.
func (l *Leader) hasMovedUnseen(sw grid.SwitchIndex) bool {
	link := l.Links.Link(sw)
	movedAfter := link.SampledAfter - telemetry.Lengthen(telemetry.FromMilliseconds(link.Status.MovedMs+1))
	return link.IsTimed && link.Status.MovedMs != 0 && movedAfter > l.draft.SwitchTimes(sw).OpenedBefore
}

// recordHandClose logs the start or the end of a close by hand that the status of sw shows.
func (l *Leader) recordHandClose(sw grid.SwitchIndex, previous *statepb.Switch) {
	isClosed := l.draft.IsClosed(sw)
	isByHand := isClosed && l.Links.Link(sw).Has(fieldpb.Flag_FLAG_MANUAL)
	isUndone := !previous.Closed && !isClosed && !previous.Pending.GetClose() && l.hasMovedUnseen(sw)
	isLoggedAsLasting := previous.HandClose != nil && previous.HandClose.UntilEventMs == 0
	if !isByHand && !isUndone && !isLoggedAsLasting {
		return
	}
	movedAt, isKnown := l.getMoveTime(sw)
	handClose := previous.HandClose
	switch {
	case isLoggedAsLasting && !isByHand:
		if handClose = handClose.CloneVT(); !isKnown {
			movedAt = l.now
		}
		handClose.UntilEventMs = l.draft.ToEventMS(movedAt)
	case isKnown && isByHand && !isLoggedAsLasting:
		handClose = &statepb.HandClose{FromEventMs: l.draft.ToEventMS(movedAt), Version: l.draft.Version}
	case isKnown && isUndone:
		handClose = &statepb.HandClose{FromEventMs: l.draft.ToEventMS(l.draft.SwitchTimes(sw).OpenedBefore), UntilEventMs: l.draft.ToEventMS(movedAt), Version: l.draft.Version}
	}
	if handClose != previous.HandClose || isUndone {
		l.draft.UpdateSwitch(sw, func(record *statepb.Switch) {
			if record.HandClose = handClose; isUndone {
				record.OpenEpoch = l.draft.Version
			}
		})
	}
	if handClose.GetVersion() != previous.HandClose.GetVersion() {
		l.doubtFaultsBeside(sw)
	}
	if isUndone || isByHand && !previous.Closed {
		l.discardMeasuredFactors(sw)
		l.wakeSwitch(sw)
	}
}

// isTestWidened reports that a crew's close joined a segment of test to an untested one during it.
func (l *Leader) isTestWidened(test *statepb.FailedTest) bool {
	return len(l.listJoinedByHand(test)) > 0
}

// listJoinedByHand returns the segments that widened test.
func (l *Leader) listJoinedByHand(test *statepb.FailedTest) (joined []grid.SegmentIndex) {
	for _, segment := range state.ConvertIndexes[grid.SegmentIndex](test.Segments) {
		for _, sw := range l.model.Segments[segment].Switches {
			far := l.model.Switches[sw].Across(segment)
			if l.isClosedByHandDuring(sw, test) && l.draft.IsDead(far) && !slices.Contains(test.Segments, int32(far)) && !slices.Contains(test.Joins, int32(sw)) {
				joined = append(joined, far)
			}
		}
	}
	return joined
}

// isClosedByHandDuring reports that a crew closed sw between the release of test and its
// failure. The time of an assumed test is too uncertain for that.
func (l *Leader) isClosedByHandDuring(sw grid.SwitchIndex, test *statepb.FailedTest) bool {
	handClose := l.draft.Switch(sw).HandClose
	return !test.Assumed && handClose != nil && handClose.Version >= test.Epoch && l.wasClosedByHand(sw, l.getTestTime(test))
}

// wasClosedByHand reports that a crew kept sw closed at a local time.
func (l *Leader) wasClosedByHand(sw grid.SwitchIndex, at time.Duration) bool {
	handClose, eventMs := l.draft.Switch(sw).HandClose, l.draft.ToEventMS(at)
	return handClose.FromEventMs <= eventMs && (handClose.UntilEventMs == 0 || handClose.UntilEventMs > eventMs)
}

// doubtFaultsBeside follows the report of a close by hand of sw. The current of a trip or a line test
// may have left through it meanwhile, so the segments beside it need a test of their own.
func (l *Leader) doubtFaultsBeside(sw grid.SwitchIndex) {
	for _, segment := range l.model.Switches[sw].Segments {
		record := l.draft.Segment(segment)
		if record.TestedEventMs != 0 && l.isTestWidened(&statepb.FailedTest{TestedEventMs: record.TestedEventMs, Segments: []int32{int32(segment)}}) ||
			l.holdsKnownFault(segment) && record.SuspectEventMs != 0 && l.wasUnseenExit(sw, segment) {
			l.setCondition(segment, statepb.Condition_CONDITION_DOUBTFUL)
		}
		for _, test := range l.draft.FailedTestsOf(segment) {
			if len(test.Certain) > 0 && l.isTestWidened(test) {
				doubted := test.CloneVT()
				doubted.Certain = nil
				l.putFailedTest(doubted)
			}
		}
	}
}

// wasUnseenExit reports that a crew had closed sw before the trip that made segment
// suspect, and that the switch no longer shows whether the current left through it.
func (l *Leader) wasUnseenExit(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	record := l.draft.Segment(segment)
	hasIndication := l.findLoss(record.SuspectLosses, sw) != nil || l.hasObservedSuspectLoss(sw, segment) || l.getTerminal(sw, segment).PassageIn
	return !hasIndication && l.wasClosedByHand(sw, l.draft.FromEventMS(record.SuspectEventMs))
}

// hasObservedSuspectLoss reports that the controller of sw has run since the trip that made segment suspect, and shows no passage in it.
func (l *Leader) hasObservedSuspectLoss(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	terminal, isReported := l.getDeadTerminal(sw, segment)
	link, side := l.Links.Link(sw), l.model.Switches[sw].SideOf(segment)
	return l.draft.Segment(segment).Condition == statepb.Condition_CONDITION_SUSPECT && isReported && !terminal.PassageOut &&
		terminal.DeadFor >= fieldlink.PeerExchangeTime && !link.PeerActions(side).HasMissedLoss() && !link.EarlierOutage(side).PassageOut &&
		slices.ContainsFunc(l.model.Segments[segment].Switches, func(other grid.SwitchIndex) bool {
			shown, isShown := l.getDeadTerminal(other, segment)
			return isShown && l.containsLoss(l.draft.Segment(segment).SuspectLosses, other, shown)
		})
}
