// Package scenario holds the scenario file format and its validation. Times
// are seconds or milliseconds as in the file; Seconds and Milliseconds convert them.
package scenario

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/util/input"
)

// Format is the value of a scenario file's `format` field.
const Format = "fenmark-scenario/1"

// The defaults and the limits of optional settings.
const (
	DefaultSourceLossDelayS = 5
	DefaultCommandLifetimeS = 2
	MaxCommandLifetimeS     = 10
	DefaultRestoreLimitS    = 60
)

// Scenario is the scenario file. Start from Default to build one in code.
type Scenario struct {
	Format      string       `json:"format" input:"required"`
	Name        string       `json:"name,omitzero"`
	Description string       `json:"description,omitzero"`
	DurationS   float64      `json:"duration_s"`
	Replicas    int          `json:"replicas"`
	QueriesPerS float64      `json:"queries_per_s"`
	Radio       Radio        `json:"radio"`
	Switching   Switching    `json:"switching"`
	Load        LoadSettings `json:"load"`
	// SnapshotEntries, unless 0, replaces the number of log entries between two compactions.
	SnapshotEntries uint32 `json:"snapshot_entries,omitzero"`
	// LineTestMismatch lists the switches whose line test in the plant is the opposite of the network file's.
	LineTestMismatch []string `json:"line_test_mismatch,omitempty"`
	// ReplicaSites holds each replica's site number, or is empty for one site.
	ReplicaSites []int `json:"replica_sites,omitempty"`
	// SiteRoundTripMS is the round trip between replicas of different sites.
	SiteRoundTripMS float64 `json:"site_round_trip_ms,omitzero"`
	// RestoreLimitS is 0 unless the file gives it. GetRestoreLimit applies the default.
	RestoreLimitS float64 `json:"restore_limit_s,omitzero" input:"positive"`
	// MeasureFromS is the time before which an outage that begins gives no samples.
	MeasureFromS float64 `json:"measure_from_s,omitzero"`
	// Events keep the order of the file, which need not be by time.
	Events []Event `json:"events"`
}

// Switching gives the operating times of the switches. A switch's own open_ms and close_ms replace these.
type Switching struct {
	TripMS  float64 `json:"trip_ms"`
	OpenMS  float64 `json:"open_ms"`
	CloseMS float64 `json:"close_ms"`
	// SenseMS is the longest delay with which a switch senses a change.
	SenseMS float64 `json:"sense_ms"`
	// MinTripMS, if not 0, replaces TripMS in the replicas' settings, so that protection is slower than its shortest time.
	MinTripMS float64 `json:"min_trip_ms,omitzero"`
	// TravelSpread shortens each travel by a uniform draw from 0 to this share of its nominal time.
	TravelSpread float64 `json:"travel_spread,omitzero"`
	// SourceLossDelayS is nil unless the file gives it. GetSourceLossDelay applies the default.
	SourceLossDelayS *float64 `json:"source_loss_delay_s,omitzero"`
	// CommandLifetimeS is 0 unless the file gives it. Scenario.GetCommandLifetime applies the default.
	CommandLifetimeS float64 `json:"command_lifetime_s,omitzero" input:"positive"`
	// Devices is DevicesDNP3, or else DevicesNative or empty.
	Devices string `json:"devices,omitzero"`
	// DNP3 applies only with DevicesDNP3.
	DNP3 DNP3Behavior `json:"dnp3,omitzero"`
}

// GetSourceLossDelay returns how long a source must be dead before automation acts on it.
func (s *Switching) GetSourceLossDelay() time.Duration {
	return Seconds(applyDefault(s.SourceLossDelayS, DefaultSourceLossDelayS))
}

// LoadSettings describes how load varies.
type LoadSettings struct {
	// Profile is a step function. After validation it ascends and starts at 0 s.
	Profile  []ProfilePoint `json:"profile"`
	ColdLoad ColdLoad       `json:"cold_load"`
}

// ProfilePoint sets the load scale from AtS on.
type ProfilePoint struct {
	AtS   float64 `json:"at_s"`
	Scale float64 `json:"scale" input:"required"`
}

// ColdLoad describes the extra demand after an outage. RampS may be 0.
type ColdLoad struct {
	Factor float64 `json:"factor"`
	RampS  float64 `json:"ramp_s"`
	HoldS  float64 `json:"hold_s"`
}

// Default returns 60 s under the reference conditions, with no events.
func Default() *Scenario {
	return &Scenario{
		Format: Format, DurationS: 60, Replicas: 3, QueriesPerS: 20,
		Radio: Radio{
			UplinkMS: Delay{Median: 60, P99: 400}, PeerMS: Delay{Median: 30, P99: 200},
			Loss: 0.05, Duplicate: 0.01, CoherenceMS: 100, CollectorKbitS: 256,
		},
		Switching: Switching{TripMS: 80, OpenMS: 100, CloseMS: 400, SenseMS: 40},
		Load: LoadSettings{
			Profile:  []ProfilePoint{{AtS: 0, Scale: 1}},
			ColdLoad: ColdLoad{Factor: 1.5, RampS: 1200, HoldS: 900},
		},
	}
}

// Load reads a scenario file and validates it against model. The error is an *input.Error.
func Load(path string, model *grid.Model) (*Scenario, error) {
	data, err := input.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, data, model)
}

// Parse validates the contents of a scenario file; name prefixes its problems.
// With a nil model, references to the network are not checked.
func Parse(name string, data []byte, model *grid.Model) (*Scenario, error) {
	problems := &input.Error{File: name}
	s := Default()
	if problems.DecodeJSON(data, s) {
		s.validate(model, problems)
	}
	if err := problems.Err(); err != nil {
		return nil, err
	}
	return s, nil
}

// Validate checks a scenario that was built in code, and applies the events' defaults.
func (s *Scenario) Validate(model *grid.Model) error {
	problems := &input.Error{File: "scenario"}
	s.validate(model, problems)
	return problems.Err()
}

// Marshal returns the scenario file, one event a line.
func (s *Scenario) Marshal() []byte { return input.EncodeJSON(s) }

// Duration returns `duration_s`.
func (s *Scenario) Duration() time.Duration { return Seconds(s.DurationS) }

// GetRestoreLimit returns `restore_limit_s`.
func (s *Scenario) GetRestoreLimit() time.Duration {
	return Seconds(cmp.Or(s.RestoreLimitS, DefaultRestoreLimitS))
}

// GetSite returns the site number of the replica with that index.
func (s *Scenario) GetSite(replica int) int {
	if len(s.ReplicaSites) == 0 {
		return 0
	}
	return s.ReplicaSites[replica]
}

// GetSiteDelay returns the one-way delay that their sites put between the replicas with indexes a and b.
func (s *Scenario) GetSiteDelay(a, b int) time.Duration {
	if s.GetSite(a) == s.GetSite(b) {
		return 0
	}
	return Milliseconds(s.SiteRoundTripMS / 2)
}

// ResolveLineTests returns, by switch index, whether the switch has a line test in the plant.
func (s *Scenario) ResolveLineTests(model *grid.Model) []bool {
	hasLineTest := make([]bool, len(model.Switches))
	for index := range model.Switches {
		hasLineTest[index] = model.Switches[index].LineTest
	}
	for _, id := range s.LineTestMismatch {
		index := model.SwitchByID[id]
		hasLineTest[index] = !model.Switches[index].LineTest
	}
	return hasLineTest
}

// ScaleAt returns the load scale at time now.
func (l *LoadSettings) ScaleAt(now time.Duration) float64 { return l.Profile[l.findPoint(now)].Scale }

// PeakScaleFrom returns the highest load scale from time now on.
func (l *LoadSettings) PeakScaleFrom(now time.Duration) float64 {
	return slices.Max(l.ListScalesFrom(now))
}

// ListScalesFrom returns the distinct load scales from time now on, in ascending order.
func (l *LoadSettings) ListScalesFrom(now time.Duration) (scales []float64) {
	for _, point := range l.Profile[l.findPoint(now):] {
		scales = append(scales, point.Scale)
	}
	slices.Sort(scales)
	return slices.Compact(scales)
}

func (l *LoadSettings) findPoint(now time.Duration) int {
	next, _ := slices.BinarySearchFunc(l.Profile, now, func(point ProfilePoint, now time.Duration) int {
		if Seconds(point.AtS) <= now {
			return -1
		}
		return 1
	})
	return max(next-1, 0)
}

// Seconds converts a file's `_s` value.
func Seconds(value float64) time.Duration { return time.Duration(math.Round(value * 1e9)) }

// Milliseconds converts a file's `_ms` value.
func Milliseconds(value float64) time.Duration { return time.Duration(math.Round(value * 1e6)) }
