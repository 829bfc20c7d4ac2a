package plant

import (
	"sort"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

// Settings holds the operating times and the load model of a scenario.
type Settings struct {
	TripTime, OpenTime, CloseTime time.Duration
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
func NewSettings(s *scenario.Scenario) Settings {
	settings := Settings{
		TripTime:       scenario.Milliseconds(s.Switching.TripMS),
		OpenTime:       scenario.Milliseconds(s.Switching.OpenMS),
		CloseTime:      scenario.Milliseconds(s.Switching.CloseMS),
		ColdLoadFactor: s.Load.ColdLoad.Factor,
		ColdLoadRamp:   scenario.Seconds(s.Load.ColdLoad.RampS),
		ColdLoadHold:   scenario.Seconds(s.Load.ColdLoad.HoldS),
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
