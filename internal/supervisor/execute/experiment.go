package execute

import (
	"os"
	"strconv"
)

func getExperiment(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}

var (
	xTies     = getExperiment("TIES", 1)
	xMin      = getExperiment("MIN_FEEDER", 6)
	xExposure = getExperiment("EXPOSURE_MS", 6000)
	xUncut    = getExperiment("UNCUT", 4)
	xArrival  = getExperiment("ARRIVAL", 85)
	xGap      = getExperiment("GAP_MS", 10)
	xHeads = getExperiment("POLL_HEADS", 0)
	xPath = getExperiment("POLL_PATH", 0)
	xAck = getExperiment("ACK_POLL", 0)
	xSize = getExperiment("SECTION", 0)
	xRetry = getExperiment("REPOLL", 75)
	xCopies = getExperiment("COPIES", 0)
)
