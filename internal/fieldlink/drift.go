package fieldlink

import "time"

// GetMaxDrift returns the most by which two monotonic clocks diverge over elapsed.
func GetMaxDrift(elapsed time.Duration) time.Duration {
	return elapsed.Abs() / (1_000_000 / MaxDriftPPM)
}
