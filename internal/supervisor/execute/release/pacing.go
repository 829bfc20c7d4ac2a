package release

import (
	"errors"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

var errPaced = errors.New("another close on its source has just been released")

// pacer holds, for each large source with phases, the local time before which no further close is admitted.
// A chain of such closes in one turn would stall the leader. See journal/per-phase-limits.md.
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
	if busCount > limits.LargeSourceBusCount {
		p[source] = now + term.StepInterval
	}
}
