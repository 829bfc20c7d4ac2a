package execute

import (
	"os"
	"strconv"
)

func envInt(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}
var silenceTenths, spareTenths, slowLoss = envInt("SIL", 40), envInt("SPARE", 40), 0
var slowCommandCopies, slowPollCopies, slowArrival = envInt("CMD", 3), envInt("POLLS", 3), envInt("ARRIVAL", 85)
