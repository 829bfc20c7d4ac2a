package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// The times of the located faults tell whether there is a storm. Its end is logged before any
// sectionalizing lease is sent, so that the next leader knows whether one may be in force.

const (
	stormWindow = 30 * time.Second
	// minStormExtension is the smallest extension of a storm that is worth a log record.
	minStormExtension = 2 * time.Second
	// Settings.StormFaultCount applies to this many segments, and grows in proportion for a larger network.
	stormSegmentCount = 16000
)

// recordFaultTime notes when a located fault began. It keeps as many as can affect a cut, or make a storm.
func (l *Leader) recordFaultTime(segment grid.SegmentIndex) {
	stormCount := l.Settings.StormFaultCount * max(1, len(l.model.Segments)/stormSegmentCount)
	maxCount := max(stormCount, 1+int(minExpectedFaults*float64(len(l.model.Segments))))
	l.faultTimes = append(l.faultTimes[max(0, len(l.faultTimes)-maxCount):], l.getLossTime(segment))
	if stormCount == 0 || len(l.faultTimes) < stormCount {
		return
	}
	until := l.faultTimes[len(l.faultTimes)-stormCount] + stormWindow
	if until > max(l.now, l.getStormEnd()+minStormExtension) {
		l.draft.UpdatePolicy(func(policy *statepb.Policy) {
			policy.StormUntilMs = max(policy.StormUntilMs, uint64((l.stampLogTime() + until - l.now).Milliseconds()))
		})
	}
}

// loadFaultTimes takes from the log the times of the unrepaired faults that earlier leaders located.
func (l *Leader) loadFaultTimes() {
	for _, segment := range l.draft.DeadSegments() {
		if eventMs := l.draft.Segment(segment).SuspectEventMs; eventMs != 0 {
			l.faultTimes = append(l.faultTimes, l.draft.FromEventMS(eventMs))
		}
	}
	slices.Sort(l.faultTimes)
}

// getStormEnd returns the local time at which the last committed storm ends, or state.Never.
func (l *Leader) getStormEnd() time.Duration {
	switch untilMs := l.Committed.Policy().StormUntilMs; {
	case l.Settings.StormFaultCount == 0:
		return noDeadline
	case untilMs == 0:
		return state.Never
	default:
		return l.now + telemetry.FromMilliseconds(untilMs) - l.draft.LogTime(l.now)
	}
}
