package execute

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/locate"
)

// Wrong indicators can clear a faulted segment after every trip, and a switch with no line test would
// then close onto it without end. So, as a recloser locks out, such a segment comes to need a line test.

const (
	// A supply is brief if its loss is logged within briefSupplyTime of its return.
	briefSupplyTime = time.Second
	// lockoutSupplyCount brief supplies in a row lock a segment out.
	lockoutSupplyCount = 3
)

// countBriefSupply follows a loss of supply.
func (l *Leader) countBriefSupply(segment grid.SegmentIndex) {
	energizedBefore := l.draft.SegmentTimes(segment).EnergizedBefore
	if energizedBefore > l.since && l.now < energizedBefore+briefSupplyTime {
		l.reviews[segment].briefSupplyCount++
	} else {
		l.reviews[segment].briefSupplyCount = 0
	}
}

// applyLockout returns the verdict for a segment, given that of its indications.
func (l *Leader) applyLockout(segment grid.SegmentIndex, verdict locate.Verdict) locate.Verdict {
	if verdict == locate.Healthy && l.reviews[segment].briefSupplyCount >= lockoutSupplyCount {
		return locate.Unproved
	}
	return verdict
}
