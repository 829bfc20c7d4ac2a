package feeders

import (
	"cmp"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// extrapolateScales gives the segments of live that have no entry in nearestMeters, as behind a silent breaker, the excess
// that the metered segments of their normal feeder share. No scale falls below the one that was logged before its extrapolation.
func (r *Reviewer) extrapolateScales(live liveFeeder, nearestMeters map[grid.SegmentIndex]grid.SwitchIndex) {
	var unmetered []grid.SegmentIndex
	meteredByFeeder := map[grid.FeederIndex][]grid.SegmentIndex{}
	for _, segment := range live.Segments {
		switch _, isMetered := nearestMeters[segment]; {
		case r.Draft.IsDead(segment):
		case isMetered:
			feeder := r.Model.Segments[segment].Feeder
			meteredByFeeder[feeder] = append(meteredByFeeder[feeder], segment)
		default:
			unmetered = append(unmetered, segment)
		}
	}
	for _, segment := range unmetered {
		metered := meteredByFeeder[r.Model.Segments[segment].Feeder]
		if scale, hasLoad := r.findMedianScale(metered); hasLoad {
			r.logMeasuredScale(live.feeder, segment, max(scale, r.retainMeteredScale(segment)))
		}
	}
}

// retainMeteredScale returns the scale that segment had when this term first found one of its meters missing.
func (r *Reviewer) retainMeteredScale(segment grid.SegmentIndex) float64 {
	logged := r.Draft.Segment(segment).MeasuredScale
	if retained, exists := r.lastMeteredScales[segment]; !exists || logged < retained { // A new forecast may have discarded it.
		r.lastMeteredScales[segment] = logged
	}
	return r.lastMeteredScales[segment]
}

// findMedianScale returns the median of the measured scales of segments, weighted by nominal load. It sorts segments.
func (r *Reviewer) findMedianScale(segments []grid.SegmentIndex) (scale float64, hasLoad bool) {
	slices.SortStableFunc(segments, func(a, b grid.SegmentIndex) int {
		return cmp.Compare(r.Draft.Segment(b).MeasuredScale, r.Draft.Segment(a).MeasuredScale)
	})
	totalKVA, cumulativeKVA := 0.0, 0.0
	for _, segment := range segments {
		totalKVA += r.getNominalKVA(segment)
	}
	for _, segment := range segments {
		if cumulativeKVA += r.getNominalKVA(segment); cumulativeKVA > 0 && cumulativeKVA >= totalKVA/2 {
			return r.Draft.Segment(segment).MeasuredScale, true
		}
	}
	return 0, false
}

func (r *Reviewer) getNominalKVA(segment grid.SegmentIndex) float64 {
	return math.Hypot(r.Model.Segments[segment].KW, r.Model.Segments[segment].KVAR)
}
