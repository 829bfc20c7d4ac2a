package term

import (
	"cmp"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// SetBranchSample stores a lower bound on the load scale at the meter nearest to segment if isBelowForecast, and otherwise deletes the stored one.
// Only the normal-state exception reads it, so it is first logged when that applies to the segment's normal source.
func (t *Term) SetBranchSample(segment grid.SegmentIndex, scale float64, isBelowForecast bool) {
	logged, source := t.Draft.Segment(segment).LowLoad, t.Model.Feeders[t.Model.Segments[segment].Feeder].Source
	var next *statepb.LoadSample
	if isBelowForecast {
		t.branchSamples[segment] = loadSample{scale, t.Now}
		if logged != nil || t.Limits.HasException(source, t.NewLoadView(t.Now).PeakScale) {
			next = cmp.Or(t.buildSampleUpdate(t.branchSamples[segment], logged), logged)
		}
	} else {
		delete(t.branchSamples, segment)
	}
	if next != logged {
		t.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.LowLoad = next })
	}
}

// GetSegmentFraction implements limits.State. It is the confirmed fraction of the normal feeder
// of segment, or that of the segment's lower sample, which lasts while the segment is dead.
func (t *Term) GetSegmentFraction(segment grid.SegmentIndex) float64 {
	return min(t.GetConfirmedFraction(t.Model.Segments[segment].Feeder), t.getBranchFraction(segment))
}

// IsWithinBranchSample reports that scale, sampled now, confirms no more of the forecast than the stored sample of segment.
func (t *Term) IsWithinBranchSample(segment grid.SegmentIndex, scale float64) bool {
	return t.computeFraction(loadSample{scale, t.Now}) <= t.getBranchFraction(segment)
}

// getBranchFraction returns the fraction that the stored sample of segment confirms, or 1 if it has none.
func (t *Term) getBranchFraction(segment grid.SegmentIndex) float64 {
	if sample, exists := t.branchSamples[segment]; exists {
		return t.computeFraction(sample)
	}
	if logged := t.Draft.Segment(segment).LowLoad; logged != nil {
		return t.computeFraction(t.convertSample(logged))
	}
	return 1
}

// GetMeasuredScale implements limits.State.
func (t *Term) GetMeasuredScale(segment grid.SegmentIndex) float64 {
	return t.Draft.Segment(segment).MeasuredScale
}
