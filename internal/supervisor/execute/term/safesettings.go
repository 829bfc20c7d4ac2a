package term

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/contact"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// The log holds every replica's settings. Where they differ, each replica uses the values that are safe whichever is right.

func toUS(duration time.Duration) uint64 {
	return uint64(duration.Round(time.Microsecond).Microseconds())
}

func fromUS(microseconds uint64) time.Duration { return time.Duration(microseconds) * time.Microsecond }

// Encode returns the record of the settings on which safety depends.
func (s *Settings) Encode() *statepb.Settings {
	return &statepb.Settings{
		CloseUs: toUS(s.CloseTime), SenseUs: toUS(s.SenseTime), TripUs: toUS(s.TripTime), PeakScale: s.PeakScale,
		ColdLoadFactor: s.ColdLoad.Factor, ColdLoadRampUs: toUS(s.ColdLoad.Ramp), ColdLoadHoldUs: toUS(s.ColdLoad.Hold),
		LifetimeExtensionUs: toUS(s.GetMaxLifetimeExtension()),
	}
}

// CombineWithLogged returns the safest combination of s and the settings in policy.
func (s *Settings) CombineWithLogged(policy *statepb.Policy) Settings {
	safe, longestTripTime := *s, s.GetLongestTripSetting()
	safe.SenseTime = max(safe.SenseTime, fromUS(uint64(policy.SlowestController.GetSenseUs())))
	for _, logged := range policy.ReplicaSettings {
		if logged.SizeVT() == 0 {
			continue
		}
		safe.CloseTime, safe.SenseTime = max(safe.CloseTime, fromUS(logged.CloseUs)), max(safe.SenseTime, fromUS(logged.SenseUs))
		safe.TripTime, longestTripTime = min(safe.TripTime, fromUS(logged.TripUs)), max(longestTripTime, fromUS(logged.TripUs))
		safe.loggedLifetimeExtension = max(safe.loggedLifetimeExtension, fromUS(logged.LifetimeExtensionUs))
		safe.PeakScale = max(safe.PeakScale, logged.PeakScale)
		safe.ColdLoad = ColdLoad{
			Factor: max(safe.ColdLoad.Factor, logged.ColdLoadFactor),
			Ramp:   min(safe.ColdLoad.Ramp, fromUS(logged.ColdLoadRampUs)), Hold: max(safe.ColdLoad.Hold, fromUS(logged.ColdLoadHoldUs)),
		}
	}
	safe.tripTimeSpread = longestTripTime - safe.TripTime
	return safe
}

// settingNames are those of config.json.
var settingNames = [...]string{
	"close_ms", "sense_ms", "trip_ms", "peak_scale", "cold_load.factor", "cold_load.ramp_s", "cold_load.hold_s",
	"command_lifetime_s",
}

// ListSettingValues returns the fields of a record, in a comparable form.
func ListSettingValues(s *statepb.Settings) [len(settingNames)]float64 {
	return [...]float64{
		float64(s.CloseUs), float64(s.SenseUs), float64(s.TripUs), s.PeakScale, s.ColdLoadFactor,
		float64(s.ColdLoadRampUs), float64(s.ColdLoadHoldUs), float64(s.LifetimeExtensionUs),
	}
}

// ListSettingDifferences returns the names of the fields in which record differs from any of others. Empty records are ignored.
func ListSettingDifferences(record *statepb.Settings, others []*statepb.Settings) (names []string) {
	for index, value := range ListSettingValues(record) {
		if slices.ContainsFunc(others, func(other *statepb.Settings) bool {
			return ListSettingValues(other)[index] != value && record.SizeVT() > 0 && other.SizeVT() > 0
		}) {
			names = append(names, settingNames[index])
		}
	}
	return names
}

// AdoptSettings follows a change of the settings in the draft.
func (t *Term) AdoptSettings() {
	t.Contacts.Settings = t.combineSettings()
	t.forecast = forecastCache{}
	t.RefreshForecast()
}

// combineSettings sets Settings from the configured and the logged ones, and returns the part that the radio contact needs.
func (t *Term) combineSettings() contact.Settings {
	t.Settings = t.configuredSettings.CombineWithLogged(t.Draft.Policy())
	s, maxCloseTime := &t.Settings, time.Duration(0)
	for _, sw := range t.Model.TimingSamples {
		maxCloseTime = max(maxCloseTime, t.Model.Switches[sw].GetCloseTime(s.CloseTime))
	}
	t.closeDelay = s.getSettleDelay(s.GetMaxLifetimeExtension(), maxCloseTime)
	for index, substation := range t.Model.Substations {
		t.Links.ExtendMaxRoundTrip(grid.SubstationIndex(index), s.CommandLifetimes.getExtension(substation.ID))
	}
	return contact.Settings{
		CollectorKbitS: s.CollectorKbitS, SenseTime: s.SenseTime, OpenTime: s.GetOpenTime(), CloseTime: s.CloseTime,
		MaxSequenceTime: s.GetMaxSequenceTime(t.Model),
	}
}

// GetMaxSequenceTime returns the longest GetSequenceTime of a switch with a controller.
func (s *Settings) GetMaxSequenceTime(model *grid.Model) (longest time.Duration) {
	for _, sw := range model.TimingSamples {
		longest = max(longest, s.GetSequenceTime(&model.Switches[sw]))
	}
	return longest
}
