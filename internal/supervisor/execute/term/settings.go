package term

import "time"

// Settings describes the utility's equipment and load behaviour.
type Settings struct {
	// CloseTime is the longest time that a mechanism takes to close, unless the model gives its own.
	CloseTime time.Duration
	// SenseTime is the longest delay with which a switch senses a change.
	SenseTime time.Duration
	// TripTime is the shortest time that protection takes to clear a fault.
	TripTime time.Duration
	// tripTimeSpread is by how much the longest TripTime of any replica exceeds the shortest.
	tripTimeSpread time.Duration
	ColdLoad       ColdLoad
	// SourceLossDelay is how long a source must be dead before automation acts on it.
	SourceLossDelay time.Duration
	// PeakScale is the load forecast until an operator sets one.
	PeakScale float64
	// CollectorKbitS is the bandwidth of one substation's radio collector, each way.
	CollectorKbitS   float64
	CommandLifetimes *CommandLifetimes
	// loggedLifetimeExtension is the longest of any replica.
	loggedLifetimeExtension time.Duration
}

// GetOpenTime returns the usual time that a mechanism takes to open. It only paces retries and ranks plans.
func (s *Settings) GetOpenTime() time.Duration { return s.CloseTime / 4 }

// GetLongestTripSetting returns the longest TripTime of any replica.
func (s *Settings) GetLongestTripSetting() time.Duration { return s.TripTime + s.tripTimeSpread }

// GetUsualTripTime returns the time after which protection is late.
func (s *Settings) GetUsualTripTime() time.Duration {
	return s.GetLongestTripSetting() + usualTripDelay
}

// GetMaxTripTime returns the longest that protection takes to clear a fault.
func (s *Settings) GetMaxTripTime() time.Duration {
	return max(minTripAllowance, s.GetLongestTripSetting()+maxTripDelay)
}

// ColdLoad models the extra demand after an outage: a load that was dead for D
// draws 1 + (Factor-1) * min(1, D/Ramp) times its normal demand for Hold.
type ColdLoad struct {
	Factor     float64
	Ramp, Hold time.Duration
}

// GetFactor returns the multiplier after an outage of length deadFor.
func (c ColdLoad) GetFactor(deadFor time.Duration) float64 {
	if deadFor >= c.Ramp {
		return max(1, c.Factor)
	}
	return max(1, 1+(c.Factor-1)*float64(deadFor)/float64(c.Ramp))
}

const (
	// Protection clears a fault within maxTripDelay of its shortest time, and is always allowed minTripAllowance.
	maxTripDelay     = 300 * time.Millisecond
	minTripAllowance = 500 * time.Millisecond
	// usualTripDelay is the most by which protection with its shortest setting is late.
	usualTripDelay = 250 * time.Millisecond
	// ExpiryMargin covers clock drift and delays within a cabinet.
	ExpiryMargin = 300 * time.Millisecond
	// StepInterval is how often an unfinished plan or an unconfirmed tag is checked with no event.
	StepInterval = 100 * time.Millisecond
	// BlockedTimeout is how long a step may be refused before its plan gives way to another.
	BlockedTimeout = 1500 * time.Millisecond
	// TransferInterval spaces attempts to interrupt the same live customers.
	TransferInterval = 5 * time.Second
)
