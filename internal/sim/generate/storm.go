package generate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// AutomaticCount selects a number of replica failures that suits the duration,
// or a number of faults that suits the kind of storm and the network.
const AutomaticCount = -1

// StormOptions describes a storm. Start from DefaultStormOptions or GetWeatherOptions.
type StormOptions struct {
	Kind StormKind
	// FaultCount counts the permanent faults.
	FaultCount int
	// Window, unless 0, keeps only that much of a storm of a kind: the part with the most faults.
	Window time.Duration
	// EarlierShare, unless 0, starts Window after that share of the permanent faults instead.
	EarlierShare float64
	// FaultsPerFeeder, unless 0, replaces the kind's density of permanent faults if FaultCount is AutomaticCount.
	FaultsPerFeeder float64
	// Duration holds every fault and failure. The scenario lasts Tail longer.
	Duration, Tail time.Duration
	Seed           uint64
	// MinPassage is the least number of closed switches between a fault and its source.
	MinPassage int
	// BurstFaultCount adds faults within one second, under BurstSubstationCount
	// substations, or more if those have too few buses.
	BurstFaultCount, BurstSubstationCount int
	// RadioOutageRate and DeviceFailureRate are per fault.
	RadioOutageRate, DeviceFailureRate float64
	// RepairShare is the share of faults for which a crew is sent.
	RepairShare float64
	// ReplicaFailureCount is reduced to what fits in Duration without overlap.
	ReplicaFailureCount int
	// KillLeaderAtPeak adds a leader kill in the second with the most faults.
	KillLeaderAtPeak bool
	// SlowMesh replaces the reference radio with a metering-class mesh.
	SlowMesh       bool
	CollectorKbitS float64
	ReplicaCount   int
	QueriesPerS    float64
}

// DefaultStormOptions returns the reference ice storm.
func DefaultStormOptions() StormOptions {
	reference := scenario.Default()
	return StormOptions{
		FaultCount: 400, Duration: 90 * time.Minute, Tail: 30 * time.Second, Seed: 1,
		BurstSubstationCount: 3, RadioOutageRate: 0.1, RepairShare: 0.25, ReplicaFailureCount: AutomaticCount,
		CollectorKbitS: reference.Radio.CollectorKbitS, ReplicaCount: reference.Replicas, QueriesPerS: reference.QueriesPerS,
	}
}

func (o *StormOptions) validate() error {
	var problems []error
	checkRange := func(name string, value, low, high float64) {
		if !(value >= low && value <= high) {
			problems = append(problems, fmt.Errorf("%s is %g, expected %g to %g", name, value, low, high))
		}
	}
	if o.Kind == "" || o.FaultCount != AutomaticCount {
		checkRange("fault count", float64(o.FaultCount), 0, 1e6)
	}
	checkRange("duration in seconds", o.Duration.Seconds(), 1, 1e7)
	checkRange("tail in seconds", o.Tail.Seconds(), 0, 1e7)
	checkRange("minimum passage", float64(o.MinPassage), 0, 1e6)
	checkRange("burst fault count", float64(o.BurstFaultCount), 0, 1e6)
	checkRange("burst substation count", float64(o.BurstSubstationCount), 1, 1e6)
	checkRange("radio outage rate", o.RadioOutageRate, 0, 10)
	checkRange("device failure rate", o.DeviceFailureRate, 0, 10)
	checkRange("repair share", o.RepairShare, 0, 1)
	checkRange("replica failure count", float64(o.ReplicaFailureCount), AutomaticCount, 1e6)
	checkRange("window in seconds", o.Window.Seconds(), 0, o.Duration.Seconds())
	checkRange("earlier share", o.EarlierShare, 0, 1)
	checkRange("faults per feeder", o.FaultsPerFeeder, 0, 1e6)
	switch _, isKnown := climates[o.Kind]; {
	case o.Kind == "" && o.Window != 0:
		problems = append(problems, errors.New("a window needs a kind of storm"))
	case o.Kind != "" && !isKnown:
		problems = append(problems, fmt.Errorf("kind is %q, expected hurricane, derecho, ice, grid-loss or grid-return",
			o.Kind))
	case o.Kind != "" && (o.MinPassage != 0 || o.BurstFaultCount != 0):
		problems = append(problems, fmt.Errorf("a storm of kind %s takes no minimum passage or burst", o.Kind))
	}
	return errors.Join(problems...)
}

// Storm draws a scenario for model. The error describes an impossible option.
// Each kind of event has its own random stream, so that the same seed gives the
// same faults whichever failures are on.
func Storm(model *grid.Model, options StormOptions) (*scenario.Scenario, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	s := scenario.Default()
	faults, err := addDamage(s, model, &options)
	if err != nil {
		return nil, err
	}
	s.Name = fmt.Sprintf("%s-%d-faults-seed-%d", cmp.Or(options.Kind, "storm"), len(faults), options.Seed)
	if options.Window != 0 {
		faults = cutWindow(s, faults, &options)
	}
	s.DurationS, s.Replicas, s.QueriesPerS = (options.Duration + options.Tail).Seconds(), options.ReplicaCount, options.QueriesPerS
	s.Radio.CollectorKbitS = options.CollectorKbitS
	if options.SlowMesh {
		s.Radio.UplinkMS, s.Radio.Loss = scenario.Delay{Median: 400, P99: 2000}, 0.1
	}
	s.Events = slices.Concat(s.Events, drawRadioOutages(model, faults, &options),
		drawDeviceFailures(model, faults, &options), drawReplicaFailures(faults, &options))
	for index := range s.Events {
		e := &s.Events[index]
		e.AtS, e.ForS, e.DelayS = roundDecimals(e.AtS, 3), roundDecimals(e.ForS, 3), roundDecimals(e.DelayS, 3)
	}
	slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.AtS, b.AtS) })
	if err := s.Validate(model); err != nil {
		return nil, err
	}
	return s, nil
}

// addDamage gives s its faults and repairs, and the other events of its kind. It returns the permanent faults, by time.
func addDamage(s *scenario.Scenario, model *grid.Model, options *StormOptions) (faults []fault, err error) {
	if options.Kind != "" {
		faults, err = addWeather(s, model, options)
	} else {
		faults, err = drawFaults(model, options)
		s.Events = drawRepairs(model, faults, options)
	}
	var events []scenario.Event
	for _, f := range faults {
		events = append(events, f.buildEvent(model, scenario.Fault))
	}
	s.Events = append(events, s.Events...)
	return faults, err
}
