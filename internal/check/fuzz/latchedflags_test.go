package fuzz

import (
	"fmt"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// adaptedRun is a scenario on the network two-feeders, behind DNP3 adapters.
type adaptedRun struct {
	// switching and events are the members of those two fields of the scenario.
	switching, events string
	// kinds and indicators replace those of the switches, by id.
	kinds, indicators map[string]string
}

func (r adaptedRun) playSeed(t *testing.T, seed uint64) (*Case, *Outcome) {
	t.Helper()
	model, err := grid.Load("../stories/testdata/networks/two-feeders.json")
	checkNoError(t, err)
	network := model.Network()
	for index := range network.Switches {
		record := &network.Switches[index]
		if kind, isChanged := r.kinds[record.ID]; isChanged {
			record.Kind, record.Remote, record.LineTest = kind, nil, nil
		}
		record.Indicator = r.indicators[record.ID]
	}
	model, err = network.Build()
	checkNoError(t, err)
	played, err := scenario.Parse("scenario", fmt.Appendf(nil,
		`{"format": "fenmark-scenario/1", "duration_s": 45, "switching": {%s}, "events": [%s]}`, r.switching, r.events), model)
	checkNoError(t, err)
	model, err = played.ConvertToDNP3(model)
	checkNoError(t, err)
	c := &Case{Model: model, Scenario: played, Options: virtual.Options{Seed: seed}}
	outcome, err := c.Run(t.Context())
	checkNoError(t, err)
	return c, outcome
}

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const collapseSwitching = `"dnp3": {"voltage_collapse": true}`

func TestFaultThatShowsNoVoltageOrNoOwnFlagIsNotCleared(t *testing.T) {
	for name, run := range map[string]adaptedRun{
		"close through a switch with no indicator": {
			switching: collapseSwitching, indicators: map[string]string{"a12": "none"},
			events: `{"at_s": 1, "type": "source_loss", "sources": ["source-a"], "for_s": 3},
				{"at_s": 2, "type": "fault", "bus": "a2"}`,
		},
		"fuse behind a recloser, and a trip above it": {
			kinds:  map[string]string{"a23": "recloser", "a34": "fuse"},
			events: `{"at_s": 1, "type": "fault", "bus": "a4"}, {"at_s": 1.002, "type": "fault", "bus": "a1"}`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				_, outcome := run.playSeed(t, seed)
				if failure := outcome.Failure; failure != nil && failure.getSeverity() == severitySafety {
					t.Errorf("seed %d: %+v", seed, failure)
				}
			}
		})
	}
}

func TestTieThatMeetsABoltedFaultStrandsNoSupplier(t *testing.T) {
	run := adaptedRun{
		switching: collapseSwitching,
		events:    `{"at_s": 1, "type": "fault", "bus": "a4"}, {"at_s": 1.5, "type": "fault", "bus": "a5"}`,
	}
	if _, outcome := run.playSeed(t, 1); outcome.Failure != nil {
		t.Errorf("the failure is %+v, expected none", outcome.Failure)
	}
}

func TestMeterKeepsTheEvidenceOfAnEarlierFlag(t *testing.T) {
	for name, run := range map[string]adaptedRun{
		"slow trip": {
			switching: `"trip_ms": 700, "dnp3": {"early_flags": true}`,
			events:    `{"at_s": 1, "type": "fault", "bus": "a4"}`,
		},
		"trip after a recloser's": {
			kinds:  map[string]string{"a34": "recloser"},
			events: `{"at_s": 1, "type": "fault", "bus": "a5"}, {"at_s": 1.7, "type": "fault", "bus": "a6"}`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, outcome := run.playSeed(t, 1); outcome.Failure != nil || len(outcome.summary.Undecidable) > 0 {
				t.Errorf("the failure is %+v with %+v undecidable, expected neither",
					outcome.Failure, outcome.summary.Undecidable)
			}
		})
	}
}
