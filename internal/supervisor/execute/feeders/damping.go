package feeders

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

const (
	// A relief within reliefMemory of the last is a repeat.
	reliefMemory = time.Minute
	// dampingGrowth multiplies the margin of each further repeat.
	dampingGrowth = 4
)

// reliefHistory counts the reliefs that have interrupted one segment, each within reliefMemory of the one before.
type reliefHistory struct {
	count  int
	lastAt time.Duration
}

func (r *Reviewer) countRecentReliefs(segments []grid.SegmentIndex) (count int) {
	for _, segment := range segments {
		if history := r.reliefHistories[segment]; r.Now-history.lastAt < reliefMemory {
			count = max(count, history.count)
		}
	}
	return count
}

// reliefMargin is what one repeated relief added to the measured scale of a segment.
type reliefMargin struct {
	segment                    grid.SegmentIndex
	previousScale, raisedScale float64
	// The margin ends once the live load that shares the feeder's limits is below thresholdKVA.
	thresholdKVA float64
}

// dampRelief keeps relief and restoration from undoing each other, as they would when the meters' error decides whether
// a load fits. Each repeat raises the measured scale of the interrupted segments by that error on all the load that shares their limits.
func (r *Reviewer) dampRelief(feeder grid.FeederIndex, view presentView, interrupted []grid.SegmentIndex) {
	repeatCount, interruptedKVA, totalKVA := r.countRecentReliefs(interrupted), r.sumWarmKVA(interrupted), r.sumSharingKVA(feeder)
	marginKVA := math.Pow(dampingGrowth, float64(repeatCount-1)) * 2 * meterTolerance * totalKVA
	for _, segment := range interrupted {
		r.reliefHistories[segment] = reliefHistory{repeatCount + 1, r.Now}
		if repeatCount > 0 && interruptedKVA > 0 {
			margin := reliefMargin{segment, r.Draft.Segment(segment).MeasuredScale, view.WarmScale(segment) * (1 + marginKVA/interruptedKVA), totalKVA - interruptedKVA - marginKVA}
			r.reliefMargins[feeder] = append(r.reliefMargins[feeder], margin)
			r.logMeasuredScale(feeder, segment, margin.raisedScale)
		}
	}
}

// removeReliefMargins ends each margin that the live load has since fallen by, on the feeders that share the limits of measured.
// That fall covers the meters' error in the margin's place.
func (r *Reviewer) removeReliefMargins(measured grid.FeederIndex) {
	for _, feeder := range r.listSharingFeeders(measured) {
		if len(r.reliefMargins[feeder]) == 0 {
			continue
		}
		liveKVA := r.sumSharingKVA(feeder)
		r.reliefMargins[feeder] = slices.DeleteFunc(r.reliefMargins[feeder], func(margin reliefMargin) bool {
			return r.Draft.Segment(margin.segment).MeasuredScale != margin.raisedScale
		})
		for _, margin := range r.reliefMargins[feeder] {
			if liveKVA < margin.thresholdKVA {
				r.logMeasuredScale(feeder, margin.segment, margin.previousScale)
			}
		}
	}
}

func (r *Reviewer) sumWarmKVA(segments []grid.SegmentIndex) (kva float64) {
	view := r.NewLoadView(r.Now)
	for _, segment := range segments {
		kva += view.WarmScale(segment) * r.getNominalKVA(segment)
	}
	return kva
}

// sumSharingKVA returns the load, without cold load, that counts toward one of the limits of feeder.
func (r *Reviewer) sumSharingKVA(feeder grid.FeederIndex) (kva float64) {
	for _, other := range r.listSharingFeeders(feeder) {
		kva += r.sumWarmKVA(r.findLiveFeeder(other).Segments)
	}
	return kva
}
