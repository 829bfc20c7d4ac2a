// Package knob reads the parameters of an experiment from the environment. journal/hidden-faults.md names them.
package knob

import (
	"os"
	"strconv"
)

// Get returns the integer in the environment variable name, or fallback.
func Get(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}
