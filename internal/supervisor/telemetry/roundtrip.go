package telemetry

import (
	"time"

	"golang.org/x/sys/cpu"

	"fenmark.example/fenmark/internal/grid"
)

// Round trips are tracked as a running median that starts at the reference radio's value.
const (
	initialRoundTrip = 140 * time.Millisecond
	initialHopTime   = 100 * time.Millisecond
	minRoundTrip     = 40 * time.Millisecond
	maxRoundTrip     = 3 * time.Second
	medianStepShare  = 32
	// The usual round trip takes ever smaller steps, down to this share, so that a burst of reports hardly moves it.
	usualStepShare = 1024
)

// roundTrip holds running medians of one collector's round trips.
type roundTrip struct {
	recent, usual time.Duration
	// perHop is what each controller of a route adds to recent.
	perHop time.Duration
	// stepShare is the present divisor of the steps of usual.
	stepShare time.Duration
	// extension is added to maxRoundTrip.
	extension time.Duration
	_         cpu.CacheLinePad // Neighbours belong to different shards.
}

var unmeasuredRoundTrip = roundTrip{
	recent: initialRoundTrip, usual: initialRoundTrip, perHop: initialHopTime, stepShare: medianStepShare / 4,
}

// addSample takes a round trip over a route of hopCount controllers, or through the collector if that is 0.
func (r *roundTrip) addSample(sample time.Duration, hopCount int) {
	if hopCount > 0 {
		r.perHop = r.moveMedian(r.perHop, (sample-r.recent)/time.Duration(hopCount), medianStepShare)
		return
	}
	r.recent, r.usual = r.moveMedian(r.recent, sample, medianStepShare), r.moveMedian(r.usual, sample, r.stepShare)
	r.stepShare = min(r.stepShare+1, usualStepShare)
}

func (r *roundTrip) moveMedian(median, sample, stepShare time.Duration) time.Duration {
	if sample > median {
		return min(median+median/stepShare, maxRoundTrip+r.extension)
	}
	return max(median-median/stepShare, minRoundTrip)
}

// ExtendMaxRoundTrip lets the round trips of substation grow by the extension of its command lifetime.
func (t *Table) ExtendMaxRoundTrip(substation grid.SubstationIndex, extension time.Duration) {
	t.roundTrips[substation].extension = extension
}
