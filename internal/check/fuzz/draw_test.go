package fuzz

import (
	"testing"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestSingleFaultCoversEveryRadioAndSenseTime(t *testing.T) {
	type conditions struct {
		uplinkMS, senseMS float64
		hasLineTest       bool
	}
	isDrawn := map[conditions]bool{}
	for seed := range uint64(2000) {
		drawn, err := DrawSingleFault(seed, nil)
		if err != nil {
			t.Fatal(err)
		}
		played := drawn.Scenario
		if len(played.Events) != 1 || played.Events[0].Type != scenario.Fault || played.Events[0].ForS != 0 || played.LineTestMismatch != nil {
			t.Fatalf("seed %d draws %s, expected one permanent fault", seed, played.Marshal())
		}
		isDrawn[conditions{played.Radio.UplinkMS.Median, played.Switching.SenseMS, drawn.Model.Switches[0].LineTest}] = true
	}
	for _, uplinkMS := range []float64{2, 60, 400} {
		for _, senseMS := range []float64{0, 1, 40, maxSenseMS} {
			if !isDrawn[conditions{uplinkMS, senseMS, true}] || !isDrawn[conditions{uplinkMS, senseMS, false}] {
				t.Errorf("an uplink of %g ms with sense_ms %g is not drawn both with and without line tests", uplinkMS, senseMS)
			}
		}
	}
}
