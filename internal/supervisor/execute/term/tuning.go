package term

import "fenmark.example/fenmark/internal/supervisor/plan"

// The variants under measurement.
var (
	PriorScale = plan.GetTuning("SCALE", 1)
	CutsEarly  = plan.GetTuning("EARLY", 2)
	Recloses   = plan.GetTuning("RECLOSE", 1)
	Eliminates = plan.GetTuning("ELIMINATE", 0)
	Waits      = plan.GetTuning("WAIT", 1)
)
