package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// The order of a line test and the moves around it is estimated from the ages that statuses report.
// journal/evidence.md has the cases in which it cannot be known.

// getReportedTestTime returns the local time of test, if its switch's status has it.
func (l *Leader) getReportedTestTime(test *statepb.FailedTest) (time.Duration, bool) {
	sw := grid.SwitchIndex(test.Switch)
	status := &l.Links.Link(sw).Status
	testedAt, isKnown := l.Links.EstimateTime(sw, status.FailedTestMs)
	return testedAt, isKnown && test.Epoch != 0 && status.FailedTestEpoch == test.Epoch
}

// estimateTestTime returns the event time of test, from its switch's status or else the likeliest for its command.
func (l *Leader) estimateTestTime(test *statepb.FailedTest, likeliestMs int64) int64 {
	if testedAt, isReported := l.getReportedTestTime(test); isReported {
		return l.draft.ToEventMS(testedAt)
	}
	return likeliestMs
}

// getTestTime estimates the local time of test.
func (l *Leader) getTestTime(test *statepb.FailedTest) time.Duration {
	if testedAt, isReported := l.getReportedTestTime(test); isReported {
		return testedAt
	}
	return l.draft.FromEventMS(test.TestedEventMs)
}

// getTimeSinceTest returns how long after test a local time is.
func (l *Leader) getTimeSinceTest(at time.Duration, test *statepb.FailedTest) time.Duration {
	return at - l.getTestTime(test)
}

// wasDeadThroughout reports a status that shows segment in one outage since before test.
// The log may date an earlier energization later than that.
func (l *Leader) wasDeadThroughout(segment grid.SegmentIndex, test *statepb.FailedTest) bool {
	testedAfter := l.draft.SwitchTimes(grid.SwitchIndex(test.Switch)).DoubtedBefore
	if testedAt, isReported := l.getReportedTestTime(test); isReported {
		testedAfter = testedAt
	}
	return slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		return l.showsLossBefore(sw, segment, testedAfter)
	})
}

// wasClosedAfter reports that a crew has closed sw since test, so it had opened unseen.
func (l *Leader) wasClosedAfter(sw grid.SwitchIndex, test *statepb.FailedTest) bool {
	handClose := l.draft.Switch(sw).HandClose
	return handClose != nil && l.getTimeSinceTest(l.draft.FromEventMS(handClose.FromEventMs), test) > testTimeError+l.Settings.SenseTime
}

// getMoveTime estimates when the contacts of sw last moved, if its status tells.
func (l *Leader) getMoveTime(sw grid.SwitchIndex) (time.Duration, bool) {
	movedMs := l.Links.Link(sw).Status.MovedMs
	movedAt, isKnown := l.Links.EstimateTime(sw, movedMs)
	return movedAt, isKnown && movedMs != 0 && l.isCurrent(sw)
}

// wasOpenedAfter reports an open switch that was still closed during test. No open is released into a
// close that may be under way, so a later epoch says so, unless the switch had opened under its grant.
func (l *Leader) wasOpenedAfter(sw grid.SwitchIndex, test *statepb.FailedTest) bool {
	record, link := l.draft.Switch(sw), l.Links.Link(sw)
	showsMove := l.isCurrent(sw) && !link.Has(fieldpb.Flag_FLAG_CLOSED) && (!link.Terminal(grid.From).Live || !link.Terminal(grid.To).Live)
	if record.Closed || !showsMove {
		return !record.Closed && record.OpenEpoch > test.Epoch
	}
	movedBefore := link.ReceivedAt - telemetry.FromMilliseconds(link.Status.MovedMs)
	if _, isReported := l.getReportedTestTime(test); link.Status.MovedMs == 0 || isReported && l.getTimeSinceTest(movedBefore, test) < -l.Links.RoundTrip(sw) {
		return false
	}
	movedAt, _ := l.getMoveTime(sw) // An estimate from a delayed status is early, if anything.
	return record.OpenEpoch > test.Epoch || l.getTimeSinceTest(movedAt, test) > 0
}
