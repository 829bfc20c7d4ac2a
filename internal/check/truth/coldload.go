package truth

import "fenmark.example/fenmark/internal/grid"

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
