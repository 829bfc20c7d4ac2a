package virtual

import (
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestLongerCommandLifetimeRestoresOverASlowLink(t *testing.T) {
	for _, isBySubstation := range []bool{false, true} {
		t.Run(fmt.Sprintf("by substation %t", isBySubstation), func(t *testing.T) {
			model, storm := generateStorm(t, 10, 4, 20*time.Second)
			storm.DurationS, storm.RestoreLimitS = 60, 30
			storm.Events = storm.Events[:0:0]
			for index, feeder := range model.Feeders[:4] {
				bus := model.SegmentID(feeder.Segments[0])
				storm.Events = append(
					storm.Events,
					scenario.Event{AtS: float64(5 + index), Type: scenario.Fault, Bus: bus},
				)
			}
			storm.Radio.UplinkMS = scenario.Delay{Median: 2000, P99: 2500}
			storm.Radio.Substations = map[string]scenario.RadioOverride{}
			for _, substation := range model.Substations {
				if isBySubstation {
					storm.Radio.Substations[substation.ID] = scenario.RadioOverride{CommandLifetimeS: 6}
				} else {
					storm.Switching.CommandLifetimeS = 6
				}
			}
			summary := audit.Check(model, storm, runSimulation(t, model, storm, Options{Seed: 1}).Records)
			if len(summary.Violations) > 0 || summary.StrandedKW > 0 || summary.RestoredKW == 0 {
				t.Errorf("violations %v, %g kW stranded, %g kW restored",
					summary.Violations, summary.StrandedKW, summary.RestoredKW)
			}
		})
	}
}
