package judge

import (
	"slices"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
)

// mayMixTrips reports that a contradiction may come from the flags of two different trips, so that it must not lower a
// located fault to one that a line test may reach. That holds if an input has lost voltage after the restriction's last
// outage, or if this leader has not watched that outage, and so has only wide bounds on its time.
func (x *examination) mayMixTrips() bool {
	raisedAt := x.ToLocalTime(x.next.Restriction.RaisedMs)
	return raisedAt <= x.Since+x.Settings.SenseTime || slices.ContainsFunc(x.inputs, func(sw grid.SwitchIndex) bool {
		report := x.getReport(sw)
		return report != nil && slices.ContainsFunc(report.Sides[:], func(s evidence.Side) bool {
			return len(s.Losses) > 1 && x.boundChange(report, s.Losses[len(s.Losses)-1].LostAt) > raisedAt
		})
	})
}
