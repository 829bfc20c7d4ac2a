package estimate

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// A switch with a line test closes only onto segments that hold no fault. Such a supply therefore
// ends the suspicion of each segment that it provably reached, however soon the supply was lost again.

// findTestedPhase returns the latest supply of s that began with a passed line test, has ended, and is later than s.provedPhase, or unmeasured.
func (e *Estimate) findTestedPhase(s *segmentState) int {
	for phase := s.phase - 1; phase > max(s.provedPhase, s.firstPhase); phase-- {
		if isLivePhase(phase) && e.beganWithLineTest([]grid.SegmentIndex{s.index}, phase) {
			return phase
		}
	}
	return unmeasured
}

// beganWithLineTest reports that a commanded close with a line test began a live phase of the last segment of path.
// The search follows the switches that were closed at that moment, and enters no other segment of path.
func (e *Estimate) beganWithLineTest(path []grid.SegmentIndex, phase int) bool {
	segment := path[len(path)-1]
	return slices.ContainsFunc(e.settings.Laterals.ListOuterSwitches(e.model, segment), func(sw grid.SwitchIndex) bool {
		near := terminal{e.getSwitch(sw), e.model.Switches[sw].SideOf(segment)}
		before, after, isRecorded := e.findPhaseStartWindow(near, phase)
		if !isRecorded || slices.Contains(path, near.getFarSegment()) {
			return false
		}
		far := terminal{near.switchState, near.side.Opposite()}
		var moves []int
		for index := before + 1; index <= after; index++ {
			if near.Events[index].Closed != near.Events[index-1].Closed {
				moves = append(moves, index)
			}
		}
		switch {
		case !near.Events[after].Closed || !isLivePhase(far.getPhase(after)):
			return false
		case len(moves) == 0:
			return far.getPhase(before) == far.getPhase(after)-1 && e.beganWithLineTest(append(path, near.getFarSegment()), far.getPhase(after))
		default:
			// HasLineTest describes the present cabinet, which a gap in the events may separate from the one that closed.
			_, runEnd, _ := near.findRun(after)
			return len(moves) == 1 && isCommandedEvent(near.Events[moves[0]]) && near.HasLineTest && runEnd == len(near.Events) && far.getPhase(before) == far.getPhase(after)
		}
	})
}

// findPhaseStartWindow returns the indexes of the events that hold the state of t just before and just after all that it
// may have sensed together with the start of phase. isRecorded is false if that window is incomplete, or holds another phase.
func (e *Estimate) findPhaseStartWindow(t terminal, phase int) (before, after int, isRecorded bool) {
	start := t.findPhaseStart(phase)
	if start < 0 {
		return 0, 0, false
	}
	first, end, completeUntil := t.findRun(start)
	startedAt, window := t.Events[start].Time, e.settings.SenseTime+timeResolution
	for before = start - 1; before > first && startedAt-t.Events[before].Time <= window; {
		before--
	}
	for after = start; after+1 < end && t.Events[after+1].Time-startedAt <= window; {
		after++
	}
	return before, after, startedAt-t.Events[before].Time > window && completeUntil-startedAt > window && t.getPhase(before) == phase-1 && t.getPhase(after) == phase
}

// precedesPassedTest reports that the segment of l has passed a line test since l.
func (l *loss) precedesPassedTest() bool { return l.phase != 0 && l.phase < l.segment.testedPhase }
