package fuzz

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// The breaker reports the loss of its source, and then misses the polls that would show that no trip came with it.
func TestBreakerThatFallsSilentInADipStartsNoSwitching(t *testing.T) {
	t.Parallel()
	model, err := grid.Load("testdata/networks/reclosers-and-motor-switches.json")
	checkNoError(t, err)
	played, err := scenario.Parse("scenario", []byte(`{"format": "fenmark-scenario/1", "duration_s": 12,
		"radio": {"loss": 0}, "switching": {"sense_ms": 250, "devices": "dnp3"}, "events": [
		{"at_s": 3, "type": "source_loss", "sources": ["F"], "for_s": 3},
		{"at_s": 3.3, "type": "radio_down", "switches": ["cb"], "for_s": 1}]}`), model)
	checkNoError(t, err)
	for seed := range uint64(12) {
		result, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: seed})
		checkNoError(t, err)
		for _, record := range result.Records {
			if record.Cause == trace.CauseCommand {
				t.Errorf("seed %d: automation moved %s at %v, within source_loss_delay_s", seed, record.Switch, record.T)
			}
		}
	}
}
