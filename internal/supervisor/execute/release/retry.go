package release

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// No signal says that a stuck mechanism is free again, so a switch that fails is retried for as long as load waits for
// it. The retries back off. journal/retry-backoff.md has the measurements.

const (
	// minRetryInterval is how long a switch that failed a command is left out of plans at least.
	minRetryInterval = 2 * time.Second
	// maxRetryInterval leaves time for the switching, within the 30 s in which a single fault's load must have supply.
	maxRetryInterval = 16 * time.Second
	// The interval is the duration of the series of failures over retryIntervalDivisor.
	retryIntervalDivisor = 4
	// failureSeriesTimeout is the time without a failure that ends a series.
	failureSeriesTimeout = 4 * maxRetryInterval
	// retryPhaseStep spreads the retries of consecutive incidents over maxRetryInterval.
	retryPhaseStep = 9887 * time.Millisecond
)

// failureSeries holds the consecutive failures of a switch's steps.
type failureSeries struct {
	firstFailedAt, lastFailedAt time.Duration
	// retryAt is when the switch may be planned with again, or 0 if it has not failed.
	retryAt time.Duration
}

// addFailure returns the series after a failure at now. At the longest interval, the retries for one incident fall on
// the same instants, so that one plan holds them all.
func (s failureSeries) addFailure(now time.Duration, incident uint64) failureSeries {
	if s.retryAt == 0 || now-s.lastFailedAt > failureSeriesTimeout {
		s.firstFailedAt = now
	}
	interval := max(minRetryInterval, (now-s.firstFailedAt)/retryIntervalDivisor)
	s.lastFailedAt, s.retryAt = now, now+interval
	if interval >= maxRetryInterval {
		phase := time.Duration(incident * uint64(retryPhaseStep) % uint64(maxRetryInterval))
		s.retryAt = (now + minRetryInterval + phase).Truncate(maxRetryInterval) + maxRetryInterval - phase
	}
	return s
}

// GetRetryTime returns when a switch that failed a command may be planned with again.
func (r *Releaser) GetRetryTime(sw grid.SwitchIndex) time.Duration { return r.stepFailures[sw].retryAt }

// GetRetryPauseEnd returns the end of the pause after the last failure of sw, in which no other switch is retried.
func (r *Releaser) GetRetryPauseEnd(sw grid.SwitchIndex) time.Duration {
	series := r.stepFailures[sw].failureSeries
	return min(series.retryAt, series.lastFailedAt+minRetryInterval)
}

// avoidSwitch leaves sw out of plans until its next retry.
func (r *Releaser) avoidSwitch(sw grid.SwitchIndex) {
	sides, failure := r.Model.Switches[sw].Segments, r.stepFailures[sw]
	incident := max(r.Draft.Segment(sides[grid.From]).Incident, r.Draft.Segment(sides[grid.To]).Incident)
	failure.failureSeries = failure.addFailure(r.Now, incident)
	r.stepFailures[sw] = failure
	r.WakeSwitch(sw)
}

// endFailureSeries follows a command that has moved sw.
func (r *Releaser) endFailureSeries(sw grid.SwitchIndex) {
	if failure, hasFailed := r.stepFailures[sw]; hasFailed {
		failure.failureSeries = failureSeries{}
		r.stepFailures[sw] = failure
	}
}
