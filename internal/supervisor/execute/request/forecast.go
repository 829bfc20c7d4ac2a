package request

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// ForecastStep is a load scale that holds from a time after now until the next step.
type ForecastStep struct {
	After time.Duration
	Scale float64
}

const (
	// measurementLifetime is how long into an outage a segment's measured load cannot be discarded.
	measurementLifetime = 5 * time.Minute
	// maxPreviewedFeederCount bounds the load flows of one preview of a forecast.
	maxPreviewedFeederCount = 64
	// scaleTolerance is the share by which a dead segment's own measurement may exceed the scale at which it counts.
	scaleTolerance = 0.005
)

// completeSteps returns steps with one in force. The scale in force stays in force until the first step.
func (h *Handler) completeSteps(steps []ForecastStep) []ForecastStep {
	if steps[0].After > 0 {
		return slices.Concat([]ForecastStep{{Scale: h.BoundPresentScale()}}, steps)
	}
	return steps
}

// SetForecast replaces the load forecast. steps is ascending by time. It lowers no dead segment's load below its
// last measurement, unless discardsMeasuredLoad is set and the segment has been dead for measurementLifetime.
func (h *Handler) SetForecast(steps []ForecastStep, discardsMeasuredLoad bool) {
	logTime, dead := h.StampLogTime(), h.Draft.DeadSegments()
	measuredScales := make([]float64, len(dead))
	for i, segment := range dead {
		measuredScales[i] = h.GetSampledScale(segment)
	}
	steps = h.completeSteps(steps)
	h.Draft.UpdatePolicy(func(policy *statepb.Policy) {
		policy.Forecast, policy.ForecastWallMs = nil, h.Draft.WallMS()
		policy.ForecastAnchor, policy.ForecastMissedMs = h.Draft.TimeAnchor(), 0
		for _, step := range steps {
			from := logTime + telemetry.Lengthen(max(0, step.After))
			if step.After > 0 {
				from += term.ExpiryMargin
			}
			policy.Forecast = append(
				policy.Forecast,
				&statepb.ForecastStep{FromMs: uint64(from.Milliseconds()), Scale: step.Scale},
			)
		}
	})
	h.RefreshForecast()
	view := h.NewLoadView(h.Now)
	for i, segment := range dead {
		scale := h.Draft.Segment(segment).MeasuredScale
		if discardsMeasuredLoad && h.canDiscardMeasuredLoad(segment) {
			scale = 0
		} else if measuredScales[i] > view.WarmScale(segment)*(1+scaleTolerance) {
			scale = measuredScales[i]
		}
		if scale != h.Draft.Segment(segment).MeasuredScale {
			h.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.MeasuredScale = scale })
		}
	}
	h.WakeAllAreas()
}

func (h *Handler) canDiscardMeasuredLoad(segment grid.SegmentIndex) bool {
	return h.Draft.GetOutageAge(h.Draft.Segment(segment)) >= measurementLifetime
}

// PreviewForecast returns the effects of SetForecast, and changes nothing.
func (h *Handler) PreviewForecast(steps []ForecastStep, discardsMeasuredLoad bool) advice.ForecastPreview {
	view := previewView{WorstCase: release.WorstCase{LoadView: h.NewLoadView(h.Now), Opened: grid.None}}
	preview := advice.ForecastPreview{ConfirmedScale: h.Draft.Policy().ConfirmedScale, EarlierPeakScale: view.PeakScale}
	for _, step := range h.completeSteps(steps) {
		if step.After <= 0 {
			preview.PresentScale, view.scales = step.Scale, nil
		}
		view.scales = append(view.scales, step.Scale)
	}
	view.scales = append(view.scales, max(preview.PresentScale, preview.ConfirmedScale))
	slices.Sort(view.scales)
	view.scales, view.presentScale = slices.Compact(view.scales), preview.PresentScale
	view.PeakScale = view.scales[len(view.scales)-1]
	preview.PeakScale = view.PeakScale
	for _, segment := range h.Draft.DeadSegments() {
		switch {
		case max(h.GetMeasuredScale(segment), h.GetSampledScale(segment)) <= view.PeakScale*(1+scaleTolerance):
		case discardsMeasuredLoad && h.canDiscardMeasuredLoad(segment):
			preview.Discarded = append(preview.Discarded, segment)
		default:
			preview.Measured = append(preview.Measured, segment)
		}
	}
	backups := h.listBackupFeeders()
	preview.UncheckedCount = max(0, len(backups)-maxPreviewedFeederCount)
	for _, feeder := range backups[:len(backups)-preview.UncheckedCount] {
		if violation := h.Limits.Check(
			view,
			feeder,
			view.PeakScale,
		); violation != nil &&
			!slices.Contains(preview.Violations, *violation) {
			preview.Violations = append(preview.Violations, *violation)
		}
	}
	return preview
}

// listBackupFeeders returns the feeders that supply a closed tie, in ascending order.
func (h *Handler) listBackupFeeders() (feeders []grid.FeederIndex) {
	for sw := range grid.SwitchIndex(len(h.Model.Switches)) {
		if device := &h.Model.Switches[sw]; device.NormallyOpen && h.Draft.IsClosed(sw) {
			if feeder := max(device.Heads, h.FindFeeder(device.Segments[grid.From])); feeder != grid.None {
				feeders = append(feeders, feeder)
			}
		}
	}
	slices.Sort(feeders)
	return slices.Compact(feeders)
}

// previewView is the worst case under a forecast that is not logged. Each of its steps counts as near.
type previewView struct {
	release.WorstCase
	scales       []float64
	presentScale float64
}

func (v previewView) ForecastScales() []float64 { return v.scales }
func (v previewView) GetPresentScale() float64  { return v.presentScale }
func (v previewView) GetNearScale() float64     { return v.PeakScale }
