package execute

import (
	"slices"
	"time"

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

// unplannedClose estimates when a switch was closed by hand, and names the log version at which that became known.
type unplannedClose struct {
	from, until time.Duration
	version     uint64
}

// getUnplannedClose returns the last close of sw by hand, or nil. An earlier leader may have logged it.
func (l *Leader) getUnplannedClose(sw grid.SwitchIndex) *unplannedClose {
	if movedAt, isKnown := l.getMoveTime(sw); isKnown && l.draft.IsClosed(sw) && l.Links.Link(sw).Has(fieldpb.Flag_FLAG_MANUAL) {
		return &unplannedClose{from: movedAt, until: l.now + l.getCloseDelay(), version: l.draft.Version}
	}
	return l.contacts[sw].unplannedClose
}

// recordUnplannedClose follows a close by hand, which may have been undone since.
func (l *Leader) recordUnplannedClose(sw grid.SwitchIndex) {
	if !l.draft.IsClosed(sw) {
		if movedAt, isKnown := l.getMoveTime(sw); isKnown {
			l.contacts[sw].unplannedClose = &unplannedClose{from: l.draft.SwitchTimes(sw).OpenedBefore, until: movedAt, version: l.draft.Version}
		}
		l.draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.OpenEpoch = l.draft.Version })
	}
	l.contacts[sw].unplannedClose = l.getUnplannedClose(sw)
	l.doubtTestsBeside(sw)
	l.discardMeasuredFactors(sw)
	l.wakeSwitch(sw)
}

// widensTest reports that a crew's close of sw joined a segment of test to an untested one during it.
func (l *Leader) widensTest(sw grid.SwitchIndex, segment grid.SegmentIndex, test *statepb.FailedTest) bool {
	unplanned, far := l.getUnplannedClose(sw), l.model.Switches[sw].Across(segment)
	return unplanned != nil && l.getTimeSinceTest(unplanned.from, test) < 0 && l.getTimeSinceTest(unplanned.until, test) > 0 &&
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
