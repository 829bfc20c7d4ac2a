package term

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Log time misses a period for good if a record is stamped before a cabinet has measured that period, as in a start
// with no field link, and after each restore. A forecast follows the time of day, so it has an anchor of its own, and
// its later steps move by what log time has missed.

// logTimeCatchUpTimeout is how long a lag of the forecast waits for log time itself to catch up.
const logTimeCatchUpTimeout = 5 * time.Second

// forecastLag is the part of catchUpForecast's state that need not outlast a term.
type forecastLag struct {
	// seenAt is the local time since which the forecast has lagged, or 0.
	seenAt      time.Duration
	choiceCount int
}

// catchUpForecast follows catchUpLogTime.
func (t *Term) catchUpForecast() {
	policy, logTime := t.Draft.Policy(), t.Draft.LogTime(t.Now)
	if len(policy.Forecast) == 0 || FromMS(policy.Forecast[len(policy.Forecast)-1].FromMs) <= logTime {
		return
	}
	if len(policy.ForecastAnchor.GetClocks()) == 0 {
		t.anchorForecast()
		return
	}
	lag := t.proveLogTime(policy.ForecastAnchor) - logTime - FromMS(policy.ForecastMissedMs)
	if lag <= minLogTimeJump {
		t.forecastLag.seenAt = 0
		return
	} else if t.forecastLag.seenAt == 0 {
		t.forecastLag.seenAt = t.Now
	}
	anchor := t.Draft.TimeAnchor()
	mayCatchUp := len(anchor.GetClocks()) > 0 && t.BoundLocalTime(anchor.LogTimeMs) == state.Never
	if !mayCatchUp || t.Now >= t.forecastLag.seenAt+logTimeCatchUpTimeout {
		t.advanceForecast(uint64(lag.Milliseconds()))
	}
}

// anchorForecast gives an anchor to a forecast that was set with no controller heard, or by an earlier release.
func (t *Term) anchorForecast() {
	var sample []grid.SwitchIndex
	sample, t.forecastLag.choiceCount = t.Contacts.SampleControllers(t.forecastLag.choiceCount)
	if clocks := t.readClocks(sample); len(clocks) > 0 {
		t.Draft.UpdatePolicy(func(policy *statepb.Policy) {
			policy.ForecastAnchor = &statepb.TimeAnchor{
				LogTimeMs: uint64(t.Draft.LogTime(t.Now).Milliseconds()), WallMs: t.Draft.WallMS(), Clocks: clocks,
			}
		})
	}
}

// advanceForecast leaves the steps that have started as they are, since they date the logged load samples.
func (t *Term) advanceForecast(lagMS uint64) {
	nowMS := uint64(t.StampLogTime().Milliseconds()) // The stamp keeps log time from gaining lagMS too.
	t.Draft.UpdatePolicy(func(policy *statepb.Policy) {
		for _, step := range policy.Forecast {
			if step.FromMs > nowMS {
				step.FromMs -= min(lagMS, step.FromMs-nowMS)
			}
		}
		if policy.ForecastMissedMs += lagMS; policy.ForecastWallMs != 0 {
			policy.ForecastWallMs += int64(lagMS)
		}
	})
	t.forecastLag.seenAt = 0
}
