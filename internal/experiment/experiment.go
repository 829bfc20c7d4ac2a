// Package experiment reads the parameters of measurements from environment variables.
package experiment

import (
	"os"
	"strconv"
	"time"
)

// GetInt returns the variable FENMARK_name, or fallback.
func GetInt(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv("FENMARK_" + name)); err == nil {
		return value
	}
	return fallback
}

// GetDuration is GetInt for milliseconds.
func GetDuration(name string, fallbackMS int) time.Duration {
	return time.Duration(GetInt(name, fallbackMS)) * time.Millisecond
}
