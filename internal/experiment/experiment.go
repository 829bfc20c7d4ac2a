// Package experiment reads the parameters of planning variants that are being compared.
package experiment

import (
	"os"
	"strconv"
)

// GetParameter returns the environment variable PLAN_name, or fallback.
func GetParameter(name string, fallback float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv("PLAN_"+name), 64); err == nil {
		return value
	}
	return fallback
}
