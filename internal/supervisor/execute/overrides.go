package execute

import (
	"os"
	"strconv"
	"time"
)

// Settings that environment variables override, for parameter sweeps.
var (
	commandCopies        = readOverride("COMMAND_COPIES", 3)
	commandRetry         = time.Duration(readOverride("COMMAND_RETRY_MS", 0)) * time.Millisecond
	minSilenceTimeout    = time.Duration(readOverride("SILENCE_MS", 400)) * time.Millisecond
	silenceRoundTrips    = time.Duration(readOverride("SILENCE_ROUND_TRIPS", 4))
	minHeartbeatInterval = time.Duration(readOverride("HEARTBEAT_MS", 2000)) * time.Millisecond
	maxStampAge          = time.Duration(readOverride("STAMP_AGE_MS", 1200)) * time.Millisecond
	maxAnswerDelay       = time.Duration(readOverride("ANSWER_DELAY_MS", 1500)) * time.Millisecond
	keepsDividing        = readOverride("KEEP_DIVIDING", 0) == 1
	maxTestSections      = readOverride("TEST_SECTIONS", 8)
	prefetchMode         = readOverride("PREFETCH", 0)
	urgentPollCopies     = readOverride("POLL_COPIES", 1)
	arrivalPercent       = time.Duration(readOverride("ARRIVAL_PERCENT", 105))
	grantsIsolate        = readOverride("GRANTS_ISOLATE", 1) == 1
)

func readOverride(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}
