package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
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
	isLoggedAsLasting := previous.HandClose != nil && previous.HandClose.UntilWallMs == 0
	movedAt, isKnown := l.getMoveTime(sw)
	handClose := previous.HandClose
	switch {
	case isLoggedAsLasting && !isByHand:
		if handClose = handClose.CloneVT(); !isKnown {
			movedAt = l.now
		}
		handClose.UntilWallMs = l.getWallMs(movedAt)
	case isKnown && isByHand && !isLoggedAsLasting:
		handClose = &statepb.HandClose{FromWallMs: l.getWallMs(movedAt), Version: l.draft.Version}
	case isKnown && isUndone:
		handClose = &statepb.HandClose{FromWallMs: l.getWallMs(l.draft.SwitchTimes(sw).OpenedBefore), UntilWallMs: l.getWallMs(movedAt), Version: l.draft.Version}
	}
	if handClose != previous.HandClose || isUndone {
		l.draft.UpdateSwitch(sw, func(record *statepb.Switch) {
			if record.HandClose = handClose; isUndone {
				record.OpenEpoch = l.draft.Version
			}
		})
	}
	if handClose.GetVersion() != previous.HandClose.GetVersion() {
		l.doubtTestsBeside(sw)
	}
	if isUndone || isByHand && !previous.Closed {
		l.discardMeasuredFactors(sw)
		l.wakeSwitch(sw)
	}
}

// widensTest reports that a crew's close of sw joined a segment of test to an untested one during it.
func (l *Leader) widensTest(sw grid.SwitchIndex, segment grid.SegmentIndex, test *statepb.FailedTest) bool {
	handClose, far := l.draft.Switch(sw).HandClose, l.model.Switches[sw].Across(segment)
	return handClose != nil && handClose.Version >= test.Epoch && l.getTimeSinceTest(l.getLocalTime(handClose.FromWallMs), test) <= 0 &&
		(handClose.UntilWallMs == 0 || l.getTimeSinceTest(l.getLocalTime(handClose.UntilWallMs), test) > 0) &&
		l.draft.IsDead(far) && !slices.Contains(test.Segments, int32(far)) && !slices.Contains(test.Joins, int32(sw))
}

// doubtTestsBeside follows a close by hand of sw. The fault of a test that ran
// meanwhile may lie beyond it, so the tested segments need a test of their own.
func (l *Leader) doubtTestsBeside(sw grid.SwitchIndex) {
	for _, segment := range l.model.Switches[sw].Segments {
		if testedWallMs := l.draft.Segment(segment).TestedWallMs; testedWallMs != 0 && l.widensTest(sw, segment, &statepb.FailedTest{TestedWallMs: testedWallMs}) {
			l.setCondition(segment, statepb.Condition_CONDITION_DOUBTFUL)
		}
		for _, test := range l.draft.FailedTestsOf(segment) {
			if len(test.Certain) > 0 && l.widensTest(sw, segment, test) {
				doubted := test.CloneVT()
				doubted.Certain = nil
				l.putFailedTest(doubted)
			}
		}
	}
}
