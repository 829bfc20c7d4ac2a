package audit

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// In a widespread loss of sources, dead segments and switches in doubt join most of the network, and there is an
// allowance for each source. An evaluation then reads only as much as decides it, and an allowance notifies only the
// paths from its source. Each evaluation finds the same segments blocked, but fewer are repeated. So growing cold load
// may block a segment up to one recheck period later, and another of its feasible paths or obstacles may be named.
// Smaller runs keep the full evaluations, whose cost grows at least with the square of the number of lost sources.
// See journal/audit-speed.md.

const (
	// A loss is widespread if more than widespreadLossCount sources, and more than one in widespreadLossDivisor,
	// are lost at one time.
	widespreadLossCount   = 100
	widespreadLossDivisor = 4

	// The numbers of segments with which a group, and the load behind a source's switches in doubt, are first tried.
	minPartialGroupSize = 32
	minPartialLoadSize  = 128
	// maxUnverifiedLength is the number of groups by which a descent extends a path before it checks the limits.
	maxUnverifiedLength = 16
	// largeRegionSize is the number of groups from which the informed replay evaluates only every recheckPeriod.
	largeRegionSize = 2000
)

// hasWidespreadLoss takes the losses in order of their start.
func hasWidespreadLoss(model *grid.Model, losses []sourceLoss) bool {
	ends := make([]time.Duration, len(losses))
	for i, loss := range losses {
		ends[i] = loss.end
	}
	slices.Sort(ends)
	for i, loss := range losses {
		endedCount, _ := slices.BinarySearch(ends, loss.start)
		if i+1-endedCount > max(widespreadLossCount, len(model.Sources)/widespreadLossDivisor) {
			return true
		}
	}
	return false
}

// getSegmentLimit returns limit in a widespread loss, and otherwise one that is never reached.
func (d *runData) getSegmentLimit(limit int) int {
	if d.isWidespreadLoss {
		return limit
	}
	return math.MaxInt
}

// blockUntilSourceReturns evaluates an outage while no source is live.
func (r *replay) blockUntilSourceReturns(o *outage) {
	r.accountOutage(o)
	o.blockedBy = "every source is lost"
	o.isUndecidable, o.awaitsTagHolder, o.isBehindSuspect = false, false, false
	r.awaitingSource = append(r.awaitingSource, o.segment)
}

// countLiveSource follows the return or the loss of a source.
func (r *replay) countLiveSource(isLive bool) {
	if !isLive {
		r.liveSourceCount--
		return
	}
	r.liveSourceCount++
	for _, segment := range r.awaitingSource {
		r.watchers.enqueue(segment)
	}
	r.awaitingSource = nil
}

// pauseAfterLargeRegion postpones the informed replay's next evaluations. That replay ignores the stop of closing, so
// while sources are being lost, each loss would cost an evaluation of the whole network. It checks no promise.
func (r *replay) pauseAfterLargeRegion(dead *region) {
	if r.isWidespreadLoss && r.isInformed && len(dead.groups) >= largeRegionSize {
		r.pausedUntil = min(r.now+recheckPeriod, r.end)
		r.setTimer(r.pausedUntil, func() {})
	}
}
