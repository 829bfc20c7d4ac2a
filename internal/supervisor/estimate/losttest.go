package estimate

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// IsLostTestRefuted reports that segment has a SegmentRecord.LostTestBefore, and that no line test can have failed on it between its last
// lasting supply and then. Every switch that may have made or conducted such a test must have a gap-free record of that time, with no failed test.
func (e *Estimate) IsLostTestRefuted(segment grid.SegmentIndex) bool {
	lostBefore := e.records.GetSegmentRecord(segment).LostTestBefore
	if lostBefore == 0 {
		return false
	}
	s := e.getMatchedSegment(segment)
	if s.provedPhase == unmeasured || s.provedPhase < s.firstPhase {
		return false
	}
	reached, _ := e.walk(segment, func(t terminal) bool { return slices.ContainsFunc(t.Events, isClosedEvent) })
	supplyEnd := e.getPhaseStart(s, s.provedPhase+1)
	return !slices.ContainsFunc(reached, func(member *segmentState) bool {
		return slices.ContainsFunc(member.terminals, func(t terminal) bool {
			if !e.isCompleteBeyond(t.switchState, getLogStamp(lostBefore)) || slices.ContainsFunc(t.Events, func(event switchio.Event) bool { return event.TestFailed }) {
				return true
			}
			first, _, _ := t.findRun(len(t.Events) - 1)
			return !e.isBeforeByLongChain(e.getLatestCause(t.switchState, t.Events[first].Time), supplyEnd)
		})
	})
}
