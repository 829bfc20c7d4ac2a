package scenario

import (
	"fmt"
	"maps"
	"slices"
)

// checkRadiosCanWork reports the radio settings that are within their ranges, but under which no close can succeed.
func (v validator) checkRadiosCanWork(s *Scenario) {
	checkRadio := func(path, id string) {
		radio, lifetimeS := s.Radio.ResolveSubstation(id), s.GetCommandLifetime(id).Seconds()
		if radio.Loss == 1 {
			v.reportProblem("%s.loss is 1, expected less, since a run starts once every controller is heard; "+
				"use a radio_down event", path)
		}
		// A log-normal delay is below median²/p99 once in a hundred draws.
		if delay := radio.UplinkMS; delay.P99 > 0 && 2*delay.Median*delay.Median/delay.P99 >= 1000*lifetimeS {
			v.reportProblem("%s.uplink_ms has median %g and p99 %g, so every close would expire on its way; "+
				"expected a round trip below command_lifetime_s, %g", path, delay.Median, delay.P99, lifetimeS)
		}
	}
	checkRadio("radio", "")
	for _, id := range slices.Sorted(maps.Keys(s.Radio.Substations)) {
		if len(v.problems.Problems) == 0 { // Otherwise each substation would repeat the problem that it inherits.
			checkRadio(fmt.Sprintf("radio.substations.%.80q", id), id)
		}
	}
}
