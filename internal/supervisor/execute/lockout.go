package execute

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/locate"
)

// maxTripCount commanded closes that each ended in a trip lock a segment out. Wrong indicators can clear
// a faulted segment after every trip, and a switch with no line test would otherwise close onto it without end.
const maxTripCount = 3

// countTrips returns the trip count of a segment that has just lost supply.
func (l *Leader) countTrips(segment grid.SegmentIndex) uint32 {
	switch count := l.draft.Segment(segment).TripCount; {
	case l.getPickupLossTime(segment) > l.draft.SegmentTimes(segment).EnergizedBefore+l.getMaxTripTime():
		return 0
	case l.getLastColdLoad(segment).GetAdmitted():
		return count + 1
	default:
		return count
	}
}

// requireLineTest returns locate.Unproved instead of a healthy verdict if only a switch with a line test may energize segment.
func (l *Leader) requireLineTest(segment grid.SegmentIndex, verdict locate.Verdict) locate.Verdict {
	if !verdict.IsHealthy() {
		return verdict
	}
	isCleared := l.reviews[segment].isInterrupted || l.locator.ExcludesShownFault(evidence{l}, segment) || evidence{l}.IsRepaired(segment)
	if !isCleared || len(l.draft.FailedTestsOf(segment)) > 0 || l.draft.Segment(segment).TripCount >= maxTripCount {
		return locate.Unproved
	}
	return verdict
}
