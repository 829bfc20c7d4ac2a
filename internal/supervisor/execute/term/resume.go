package term

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// The previous leader has planned nearly every old outage, and to plan all of them again takes several long turns.
// The first commands of a term would wait for those. So with more than maxPromptSegmentCount dead segments, one that no
// plan serves waits for 1/resumeAgeDivisor of its outage's age, in whole resumeIntervals, unless an event wakes it.
// That of a lost source does not, since its breaker must open before the controller's battery is empty.
const (
	maxPromptSegmentCount = 8192
	resumeAgeDivisor      = 20
	resumeInterval        = 500 * time.Millisecond
	maxResumeIntervals    = 10
)

// ResumeAreas is WakeAllAreas for the first step of a term.
func (t *Term) ResumeAreas() {
	if t.Draft.CountDeadSegments() <= maxPromptSegmentCount {
		t.WakeAllAreas()
		return
	}
	var segmentsByDelay [maxResumeIntervals + 1][]grid.SegmentIndex // Timers are faster in the order of their times.
	for _, segment := range t.Draft.DeadSegments() {
		var intervalCount time.Duration
		record := t.Draft.Segment(segment)
		if record.Origin != statepb.Origin_ORIGIN_SOURCE && len(t.Draft.PlansServing(segment)) == 0 {
			intervalCount = min(max(t.Draft.GetOutageAge(record), 0)/resumeAgeDivisor/resumeInterval, maxResumeIntervals)
		}
		segmentsByDelay[intervalCount] = append(segmentsByDelay[intervalCount], segment)
	}
	for intervalCount, segments := range segmentsByDelay {
		for _, segment := range segments {
			t.areas[segment].isStale = true
			t.DueAreas.Schedule(segment, t.Now+time.Duration(intervalCount)*resumeInterval)
		}
	}
}
