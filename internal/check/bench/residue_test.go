package bench

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
)

func TestResidueLastsUntilTheRepair(t *testing.T) {
	model, err := grid.Load("../../grid/testdata/two_feeders.json")
	check(t, err)
	fault := scenario.Event{AtS: 1, Type: scenario.Fault, Bus: "b3"}
	for _, isRepaired := range []bool{false, true} {
		played := scenario.Default()
		played.DurationS, played.Events = 30, []scenario.Event{fault}
		if isRepaired {
			played.Events = append(played.Events, scenario.Event{AtS: 10, Type: scenario.Repair, Bus: "b3"})
		}
		check(t, played.Validate(model))
		simulated, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: 1})
		check(t, err)
		run := Run{Model: model, Scenario: played, Records: simulated.Records, Residue: simulated.Residue}
		result, _ := run.AnalyzeTrace()
		for _, name := range []string{metricOffNormal, metricRestrictions} {
			if value, isMeasured := result.Metrics[name]; !isMeasured || (value == 0) != isRepaired {
				t.Errorf("with isRepaired %v, %s is %g, measured %v", isRepaired, name, value, isMeasured)
			}
		}
	}
}
