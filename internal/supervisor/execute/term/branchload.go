package term

import "fenmark.example/fenmark/internal/grid"

// SetBranchSample stores a lower bound on the load scale at the meter nearest to segment if isBelowForecast, and otherwise deletes the stored one.
func (t *Term) SetBranchSample(segment grid.SegmentIndex, scale float64, isBelowForecast bool) {
	if isBelowForecast {
		t.branchSamples[segment] = loadSample{scale, t.Now}
	} else {
		delete(t.branchSamples, segment)
	}
}

// GetSegmentFraction implements limits.State. It is the confirmed fraction of the normal feeder
// of segment, or that of the segment's lower sample, which lasts while the segment is dead.
func (t *Term) GetSegmentFraction(segment grid.SegmentIndex) float64 {
	fraction := t.GetConfirmedFraction(t.Model.Segments[segment].Feeder)
	if sample, exists := t.branchSamples[segment]; exists {
		fraction = min(fraction, t.computeFraction(sample))
	}
	return fraction
}

// GetMeasuredScale implements limits.State.
func (t *Term) GetMeasuredScale(segment grid.SegmentIndex) float64 {
	return t.Draft.Segment(segment).MeasuredScale
}
