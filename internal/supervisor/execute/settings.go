package execute

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// Settings describes the utility's equipment and load behaviour.
type Settings struct {
	// CloseTime is the longest time that a mechanism takes to close.
	CloseTime time.Duration
	// SenseTime is the longest delay with which a switch senses a change.
	SenseTime time.Duration
	// TripTime is the shortest time that protection takes to clear a fault.
	TripTime time.Duration
	ColdLoad ColdLoad
	// PeakScale is the load forecast until an operator sets one.
	PeakScale float64
	// CollectorKbitS is the bandwidth of one substation's radio collector, each way.
	CollectorKbitS float64
	// SectionSize is the least number of segments between two cut points of a feeder. 0 means no cut points.
	SectionSize int
	// StormFaultCount located faults within stormWindow make a storm. With 0, there always is one.
	StormFaultCount int
}

// ColdLoad models the extra demand after an outage: a load that was dead for D
// draws 1 + (Factor-1) * min(1, D/Ramp) times its normal demand for Hold.
type ColdLoad struct {
	Factor     float64
	Ramp, Hold time.Duration
}

// Timing of the exchanges with controllers. journal/radio-pacing.md has the measurements.
const (
	// A command is sent commandCopies times, copyInterval apart, and then once a round trip.
	commandCopies = 3
	copyInterval  = 10 * time.Millisecond
	// From slowRoundTrip on, there are up to maxCopies, as far as the collector carries them within maxCopyAirTime.
	slowRoundTrip  = 300 * time.Millisecond
	maxCopies      = 6
	maxCopyAirTime = 20 * time.Millisecond
	// A poll that a command waits for is then sent as often, far enough apart that each copy gets its own reply.
	pollCopyInterval = 25 * time.Millisecond
	// A controller is silent once it has not answered for the longer of these. With maxCopies, it is one round trip less.
	minSilenceTimeout    = 400 * time.Millisecond
	silenceRoundTrips    = 4
	minPollInterval      = 60 * time.Millisecond
	silentPollInterval   = 200 * time.Millisecond
	minHeartbeatInterval = 2 * time.Second
	// minCommandTime leaves a command time for retries before it expires.
	minCommandTime = 400 * time.Millisecond
	// maxAnswerDelay is the slowest answer that shows a usable link.
	maxAnswerDelay = 1500 * time.Millisecond
	// lateReportTimeout is how long the report of a silent controller is awaited before a line test replaces it.
	lateReportTimeout = 3 * time.Second
	// stallTime without a Step means that the leader was paused, and not that the controllers were silent.
	stallTime = time.Second
	// Protection clears a fault within maxTripDelay of its shortest time, and is always allowed minTripAllowance.
	maxTripDelay     = 300 * time.Millisecond
	minTripAllowance = 500 * time.Millisecond
	// testTimeError is the usual bound on the error in the estimated time of a line test.
	testTimeError = 25 * time.Millisecond
	// expiryMargin covers clock drift and delays within a cabinet.
	expiryMargin = 300 * time.Millisecond
	// Bytes on the air, used to keep steady traffic within half of a collector.
	statusBytes = 100
	pollBytes   = 70
)

// Timing of decisions.
const (
	// retryInterval is how long a switch that failed a command is left out of plans.
	retryInterval = 2 * time.Second
	// reviewInterval is how often dead healthy load is planned again with no event,
	// since cold load decays and the forecast moves.
	reviewInterval = 2 * time.Second
	// maxPlanningDelay is the longest that an area waits for its planning before the leader counts as overloaded.
	maxPlanningDelay = time.Second
	// stepInterval is how often an unfinished plan or an unconfirmed tag is checked with no event.
	stepInterval = 100 * time.Millisecond
	// blockedTimeout is how long a step may be refused before its plan gives way to another.
	blockedTimeout = 1500 * time.Millisecond
	// transferInterval spaces attempts to interrupt the same live customers.
	transferInterval = 5 * time.Second
	// repairWindow is how long before a loss of supply a repair may still explain the outage that preceded it.
	repairWindow = 5 * time.Second
	// incidentWindow groups neighbouring losses of supply into one incident.
	incidentWindow = 3 * time.Second
	// logTimeInterval bounds the log time that a restart of all replicas loses.
	logTimeInterval = 5 * time.Second
)

// getMaxTripTime returns the longest that protection can seem to take to clear a fault.
func (l *Leader) getMaxTripTime() time.Duration {
	return max(minTripAllowance, l.Settings.TripTime+maxTripDelay) + l.Settings.SenseTime
}

// getCloseTime returns the longest time from the start of a close of sw until it is sensed.
func (l *Leader) getCloseTime(sw grid.SwitchIndex) time.Duration {
	return l.model.Switches[sw].GetCloseTime(l.Settings.CloseTime) + l.Settings.SenseTime
}

// getIntervalError returns the most by which a switch may misstate the time between two changes.
func (l *Leader) getIntervalError() time.Duration { return outageTolerance + l.Settings.SenseTime }

// getOutageSeparation returns the least difference between two reported losses of voltage that a close lies between.
func (l *Leader) getOutageSeparation() time.Duration {
	return l.Settings.CloseTime + l.Settings.SenseTime
}
