package virtual

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestClusterBecomesReadyAlthoughSomeSlowLinkIsAlwaysSilent(t *testing.T) {
	model, storm := generateStorm(t, 60, 0, time.Second)
	storm.DurationS, storm.Radio.UplinkMS, storm.Radio.Loss = 1, scenario.Delay{Median: 600, P99: 6000}, 0.25
	if _, err := Run(t.Context(), model, storm, Options{Seed: 1}); err != nil {
		t.Fatal(err)
	}
}
