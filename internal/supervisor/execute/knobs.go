package execute

import (
	"os"
	"strconv"
	"time"
)

var (
	kFull = knob("FULL", 0)
	silentPollInterval = time.Duration(knob("SILENT_POLL", 200)) * time.Millisecond
	maxUncutSegments = knob("UNCUT", 2)
	kSil           = knob("SILENCE_TENTHS", 0)
	arrivalPercent = time.Duration(knob("ARRIVAL", 85))
)

func knob(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}
