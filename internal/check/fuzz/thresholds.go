package fuzz

import (
	"time"

	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// drawThresholds has the leader take its paths for a large load on a small network. A turn then takes up to 20 ms,
// so that reports and due plans gather.
func (d *drawer) drawThresholds() {
	d.options.BatchWindow = time.Duration(1+d.IntN(20)) * time.Millisecond
	d.options.Thresholds = term.Thresholds{
		MaxUrgentCount: d.IntN(4), MaxSegmentsPerRound: d.IntN(8), BacklogSeedCount: d.IntN(8),
		OverloadTime:    time.Duration(d.IntN(2)) * time.Millisecond,
		MinPlansPerWave: 1, VerifiesCloseChecks: true,
	}
}
