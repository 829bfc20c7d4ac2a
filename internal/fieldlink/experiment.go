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

// The changes to copies and repeats that FENMARK_COPIES, a sum of these, turns on.
const (
	NoEvidenceDetour = 1 << iota
	NoSingleDetour
	LongFlightWindow
	NoRepeatDetour
	LateCommandRepeat
	LateEvidencePoll
	LazyEvidencePoll
	WithdrawnEvidencePoll
)

var xCopies = int(GetSetting("COPIES", 0))

// IsTried reports that FENMARK_COPIES turns change on.
func IsTried(change int) bool { return xCopies&change != 0 }
