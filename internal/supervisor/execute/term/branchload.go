package term

import (
	"cmp"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// SetBranchSample stores a lower bound on the load scale at the meter nearest to the live segment.
// Only the normal-state exception reads it, so it is logged if isBelowForecast, from when that applies.
func (t *Term) SetBranchSample(segment grid.SegmentIndex, scale float64, isBelowForecast bool) {
	t.branchSamples[segment] = loadSample{scale, t.Now}
	logged := t.Draft.Segment(segment).LowLoad
	var next *statepb.LoadSample
	if isBelowForecast && (logged != nil || t.hasException(segment)) {
		next = cmp.Or(t.buildSampleUpdate(t.branchSamples[segment], logged), logged)
	}
	if next != logged {
		t.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.LowLoad = next })
	}
}

// hasException reports that the normal-state exception applies to the normal source of segment.
func (t *Term) hasException(segment grid.SegmentIndex) bool {
	return t.Limits.HasException(t.Model.Feeders[t.Model.Segments[segment].Feeder].Source, t.NewLoadView(t.Now).PeakScale)
}

// BuildOutageSample returns the value of Segment.low_load for an outage of segment that starts now. No meter measures a dead segment,
// so that value bounds what it confirms of any later forecast. With no sample, an earlier leader
// found the load no lower than some step that has started.
func (t *Term) BuildOutageSample(segment grid.SegmentIndex) *statepb.LoadSample {
	sample := t.getBranchSample(segment)
	if sample == (loadSample{}) {
		sample = loadSample{t.getLowestStartedScale(), t.Now}
	}
	return &statepb.LoadSample{Scale: sample.scale, LogTimeMs: uint64(max(0, t.Draft.LogTime(sample.sampledAt).Milliseconds()))}
}

// EndOutageSample returns the value of Segment.low_load after the outage of segment. This term keeps the sample until the next one.
func (t *Term) EndOutageSample(segment grid.SegmentIndex) *statepb.LoadSample {
	t.branchSamples[segment] = t.getBranchSample(segment)
	if t.getBranchFraction(segment) < 1 && t.hasException(segment) {
		return t.Draft.Segment(segment).LowLoad
	}
	return nil
}

// GetSegmentFraction implements limits.State. It is the confirmed fraction of the normal feeder
// of segment, or that of the segment's lower sample, which lasts while the segment is dead.
func (t *Term) GetSegmentFraction(segment grid.SegmentIndex) float64 {
	return min(t.GetConfirmedFraction(t.Model.Segments[segment].Feeder), t.getBranchFraction(segment))
}

// GetSampledScale returns the present scale of segment by this term's last sample, up to the forecast, or 0.
func (t *Term) GetSampledScale(segment grid.SegmentIndex) float64 {
	return t.computeFraction(t.branchSamples[segment]) * t.GetPresentScale()
}

// IsWithinBranchSample reports that scale, sampled now, confirms no more of the forecast than the stored sample of segment.
func (t *Term) IsWithinBranchSample(segment grid.SegmentIndex, scale float64) bool {
	return t.computeFraction(loadSample{scale, t.Now}) <= t.getBranchFraction(segment)
}

// getBranchFraction returns the fraction that the stored sample of segment confirms, or 1 if it has none.
func (t *Term) getBranchFraction(segment grid.SegmentIndex) float64 {
	if sample := t.getBranchSample(segment); sample != (loadSample{}) {
		return t.computeFraction(sample)
	}
	return 1
}

// getBranchSample returns this term's sample of segment, or else the logged one, or else the zero value.
func (t *Term) getBranchSample(segment grid.SegmentIndex) loadSample {
	if logged := t.Draft.Segment(segment).LowLoad; logged != nil {
		return cmp.Or(t.branchSamples[segment], t.convertSample(logged))
	}
	return t.branchSamples[segment]
}

// GetMeasuredScale implements limits.State.
func (t *Term) GetMeasuredScale(segment grid.SegmentIndex) float64 {
	return t.Draft.Segment(segment).MeasuredScale
}
