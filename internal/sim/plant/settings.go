package plant

import (
	"sort"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

// Settings holds the operating times and the load model of a scenario.
type Settings struct {
	TripTime time.Duration
	// SenseTime is the longest delay with which a switch senses a change.
	SenseTime time.Duration
	// HasNoInterlocks makes every switch move whatever its voltages are.
	HasNoInterlocks bool
	// Devices is zero with native switches.
	Devices scenario.DNP3Behavior
	// TravelSpread is the largest share by which a travel is shorter than its nominal time.
	TravelSpread float64
	// Seed drives the sensing delays and the travel times.
	Seed uint64
	// Profile ascends, and starts at time 0.
	Profile                    []ProfileStep
	ColdLoadFactor             float64
	ColdLoadRamp, ColdLoadHold time.Duration
}

// ProfileStep sets the scale of every load from At on.
type ProfileStep struct {
	At    time.Duration
	Scale float64
}

// NewSettings returns the settings of a validated scenario.
func NewSettings(s *scenario.Scenario, seed uint64) Settings {
	settings := Settings{
		TripTime:       scenario.Milliseconds(s.Switching.TripMS),
		SenseTime:      scenario.Milliseconds(s.Switching.SenseMS),
		TravelSpread:   s.Switching.TravelSpread,
		Seed:           seed,
		ColdLoadFactor: s.Load.ColdLoad.Factor,
		ColdLoadRamp:   scenario.Seconds(s.Load.ColdLoad.RampS),
		ColdLoadHold:   scenario.Seconds(s.Load.ColdLoad.HoldS),
	}
	if s.Switching.Devices == scenario.DevicesDNP3 {
		settings.SenseTime, settings.HasNoInterlocks = s.Switching.DNP3.GetReportTime(), true
		settings.Devices = s.Switching.DNP3
	}
	for _, point := range s.Load.Profile {
		settings.Profile = append(settings.Profile, ProfileStep{scenario.Seconds(point.AtS), point.Scale})
	}
	return settings
}

func (s *Settings) getProfileScale(now time.Duration) float64 {
	next := sort.Search(len(s.Profile), func(index int) bool { return s.Profile[index].At > now })
	return s.Profile[max(next-1, 0)].Scale
}
