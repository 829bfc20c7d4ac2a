package fieldlink

import (
	"os"
	"strconv"
)

// GetSetting returns the value of the environment variable FENMARK_name, or fallback. It serves measurements only.
func GetSetting(name string, fallback float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv("FENMARK_"+name), 64); err == nil {
		return value
	}
	return fallback
}
