package truth

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// coldFactorTolerance covers the rounding of event times.
const coldFactorTolerance = 0.005

// checkColdLoad requires admission to allow for the cold load of a segment's last outage, once a switch in contact has reported its end.
func (c comparison) checkColdLoad(segment grid.SegmentIndex) {
	actual, index, settings := &c.segments[segment], c.convertSegment(segment), c.leader.Settings.ColdLoad
	if actual.isDead || actual.outageCount == 0 || c.now >= actual.restoredAt+settings.Hold {
		return
	}
	factor, bound := settings.GetFactor(actual.restoredAt-actual.lostAt), c.leader.NewLoadView(c.leader.Now).GetColdFactor(index)
	if bound >= factor-coldFactorTolerance {
		return
	}
	var exemptions []exemption
	if !c.isSupplyReported(segment) {
		exemptions = append(exemptions, c.exemptUntilSupplyReported(segment, 0))
	}
	c.failUnlessExempt(exemptions, "segment %q has a cold load of %.3f, but admission allows for %.3f", c.model.SegmentID(segment), factor, bound)
}

type endedOutage struct{ lostAt, restoredAt time.Duration }

// GetColdFactor returns the cold-load multiplier of segment in the plant at time t, which must not precede the last record.
func (m *Monitor) GetColdFactor(segment grid.SegmentIndex, settings scenario.ColdLoad, t time.Duration) float64 {
	factor := 1.0
	for _, outage := range m.segments[segment].endedOutages {
		share := 1.0
		if deadS := (outage.restoredAt - outage.lostAt).Seconds(); deadS < settings.RampS {
			share = deadS / settings.RampS
		}
		if t < outage.restoredAt+scenario.Seconds(settings.HoldS) {
			factor = max(factor, 1+(settings.Factor-1)*share)
		}
	}
	return factor
}
