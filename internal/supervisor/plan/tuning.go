package plan

import (
	"strconv"

	"golang.org/x/sys/unix"
)

// GetTuning reads a variant from the environment.
func GetTuning(name string, value float64) float64 {
	if text, exists := unix.Getenv("PLAN_" + name); exists {
		value, _ = strconv.ParseFloat(text, 64)
	}
	return value
}
