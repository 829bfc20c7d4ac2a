package term

import (
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// NewTimeline returns the timeline of the draft and the newest statuses. It is void once either changes.
func (t *Term) NewTimeline() *timeline.Timeline {
	settings := timeline.Settings{
		SenseTime: t.Settings.SenseTime, MaxTripTime: t.Settings.GetMaxTripTime(), Laterals: t.Draft.Laterals,
		Now: t.Draft.LogTime(t.Now),
	}
	return timeline.New(t.Model, settings, records{t}, &t.timelineWork)
}

// NewEstimate returns the estimate for the draft and the newest statuses. It is void once either changes.
func (t *Term) NewEstimate() *estimate.Estimate {
	if t.areEstimatesVoid {
		t.areEstimatesVoid = false
		clear(t.convertedTests)
	}
	return estimate.New(t.NewTimeline(), records{t})
}
