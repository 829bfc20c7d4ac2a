package release

import (
	"errors"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// maxUnpacedBusCount is the size of a source with phases above which one admission takes tens of milliseconds.
// A chain of such closes in one turn would stall the leader. See journal/per-phase-limits.md.
const maxUnpacedBusCount = 500

var errPaced = errors.New("another close on its source has just been released")

// pacer holds, for each large source with phases, the local time before which no further close is admitted.
type pacer map[grid.SourceIndex]time.Duration

func getNormalSource(m *grid.Model, sw grid.SwitchIndex) grid.SourceIndex {
	return m.Feeders[m.Switches[sw].Feeder].Source
}

func (p pacer) isPaced(m *grid.Model, sw grid.SwitchIndex, now time.Duration) bool {
	return len(p) > 0 && now < p[getNormalSource(m, sw)]
}

func (p pacer) recordClose(m *grid.Model, sw grid.SwitchIndex, now time.Duration) {
	if m.Phases == nil {
		return
	}
	source, busCount := getNormalSource(m, sw), 0
	for _, feeder := range m.Sources[source].Feeders {
		for _, segment := range m.Feeders[feeder].Segments {
			busCount += len(m.Segments[segment].Buses)
		}
	}
	if busCount > maxUnpacedBusCount {
		p[source] = now + term.StepInterval
	}
}
