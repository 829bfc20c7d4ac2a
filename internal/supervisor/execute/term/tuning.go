package term

import "fenmark.example/fenmark/internal/supervisor/plan"

// The variants under measurement.
var (
	PriorScale = plan.GetTuning("SCALE", 1)
	CutsEarly  = plan.GetTuning("EARLY", 0)
	Waits      = plan.GetTuning("WAIT", 1)
)
