package truth

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/switchio"
)

// This file is all that the monitor reads of the leader's estimator and of its evidence. It judges nothing.
// Its indexes are the leader's, unless a comment says otherwise.

// allowsPosition reports that the estimate has the position among the possible ones of sw.
func (c comparison) allowsPosition(sw grid.SwitchIndex, isClosed bool) bool {
	actual := position.Open
	if isClosed {
		actual = position.Closed
	}
	return position.Get(c.leader.NewTimeline(), sw)&actual != 0
}

// isClear reports that the estimate rules out a shown fault in the dead segment.
func (c comparison) isClear(segment grid.SegmentIndex) bool {
	return c.leader.NewEstimate().GetVerdict(segment) == estimate.Clear
}

// listRestrictions returns the restriction of each bus of the plant's segment, which the leader's model may divide.
func (c comparison) listRestrictions(segment grid.SegmentIndex) (restrictions []restriction) {
	e := c.leader.NewEstimate()
	for _, bus := range c.model.Segments[segment].Buses {
		restrictions = append(restrictions, getRestriction(e, c.leader.Model.GetSegmentOfBus(c.model.Buses[bus].ID)))
	}
	return restrictions
}

func getRestriction(e *estimate.Estimate, segment grid.SegmentIndex) restriction {
	switch verdict := e.GetVerdict(segment); {
	case verdict == estimate.Pending || verdict == estimate.Provisional:
		return restrictionUnknown
	case !verdict.AllowsLineTest() || e.HasFailedAlone(segment):
		return restrictionRepair
	case e.NeedsLineTest(segment):
		return restrictionLineTest
	}
	return restrictionNone
}

// loggedTest is a failed line test, with the segments that it certainly reached and those that it may have.
type loggedTest struct {
	certain, possible []grid.SegmentIndex
	key               loggedTestKey
	// cabinetTime is that of its event, or 0 if it is assumed or its cabinet has been replaced.
	cabinetTime time.Duration
}

// listLoggedTests returns the failed tests of target by sw with that epoch, which is 0 for each shot of a sequence.
func (c comparison) listLoggedTests(sw grid.SwitchIndex, epoch uint64, target grid.SegmentIndex) (tests []loggedTest) {
	for index, logged := range c.leader.Draft.FailedTestsOf(target) {
		if logged.Epoch == epoch && grid.SwitchIndex(logged.Switch) == sw {
			set := c.leader.NewEstimate().ListFailedSets(target)[index]
			tests = append(tests, loggedTest{set.Reached, set.Possible, loggedTestKey{set.ID, set.Switch}, set.CabinetTime})
		}
	}
	return tests
}

// countUnansweredTests returns the number of closes onto segment whose line test has no known outcome.
func (c comparison) countUnansweredTests(segment grid.SegmentIndex) (count int) {
	if c.leader.Draft.Segment(segment).LostTestBeforeMs != 0 {
		count++
	}
	for _, test := range c.leader.Draft.FailedTestsOf(segment) {
		if test.Assumed {
			count++
		}
	}
	return count
}

// getLoggedOutageCount returns how many outages of a side of sw the log has since time 0.
func (c comparison) getLoggedOutageCount(sw grid.SwitchIndex, side grid.Side) (count uint32, isKnown bool) {
	events := c.leader.Draft.Observation(sw).Events
	if len(events) == 0 {
		return 0, false
	}
	return events[len(events)-1].LossCounts[side], true
}

// hasLoggedHandClose reports that the log shows the plant's sw closed, or holds a close of it by hand.
func (c comparison) hasLoggedHandClose(sw grid.SwitchIndex) bool {
	index := c.convertSwitch(sw)
	return c.leader.Draft.IsClosed(index) ||
		slices.ContainsFunc(c.leader.Draft.Observation(index).Events, func(event switchio.Event) bool {
			return event.Closed && event.Cause == switchio.CauseManual
		})
}

// getSightingMS returns the log time of the latest position of sw that the leader has inferred, or 0.
func (c comparison) getSightingMS(sw grid.SwitchIndex) uint64 {
	return c.leader.Draft.Switch(sw).Inferred.GetLogTimeMs()
}

// loggedEvidence is what the log holds of one switch's readings. A later step does not change it.
type loggedEvidence = *estimate.Observation

func (c comparison) getLoggedEvidence(sw grid.SwitchIndex) loggedEvidence {
	return c.leader.Draft.Observation(sw)
}

// hasLoggedHeartbeat reports that present extends earlier by a status with no event, and drops no event. A record at
// its limit of anchors drops as many as it gains.
func hasLoggedHeartbeat(earlier, present loggedEvidence) bool {
	return earlier != nil && present.CompleteUntil > earlier.CompleteUntil &&
		len(present.Anchors) >= len(earlier.Anchors) && !slices.Equal(earlier.Anchors, present.Anchors) &&
		slices.Equal(earlier.Events, present.Events)
}
