package plan

import (
	"os"
	"strconv"
)

var priorFactor, delayFactor = readFactor("PLAN_PRIOR"), readFactor("PLAN_DELAY")

// readFactor returns the number in an environment variable, or 1.
func readFactor(name string) float64 {
	if factor, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return factor
	}
	return 1
}
