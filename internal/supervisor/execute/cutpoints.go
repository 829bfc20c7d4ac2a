package execute

import (
	"os"
	"slices"
	"strconv"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

func env(name string, value int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return value
}

var envMin, envSize, envA, envB = env("CUT_MIN", 8), env("CUT_SIZE", 3), env("A", 0), env("B", 0)

func chooseCutPoints(model *grid.Model) []bool {
	cuts := make([]bool, len(model.Switches))
	sizes := make([]int, len(model.Segments))
	for _, feeder := range model.Feeders {
		if len(feeder.Segments) < envMin {
			continue
		}
		for i, segment := range slices.Backward(feeder.Segments) {
			sizes[segment]++
			for _, sw := range model.Segments[segment].Switches {
				device := &model.Switches[sw]
				if parent := device.Across(segment); !device.NormallyOpen && slices.Contains(feeder.Segments[:i], parent) {
					if cuts[sw] = sizes[segment] >= max(envSize, envA*len(feeder.Segments)/100) && device.Remote && device.LineTest; !cuts[sw] {
						sizes[parent] += sizes[segment]
					}
				}
			}
		}
	}
	return cuts
}

var envArr, envI2, envI3, envI4 = env("ARR", 85), env("I2", 1), env("I3", 1), env("I4", 1)

// isSectionalizing reports a dead switch that is logged as closed, and has probably begun to open by itself.
func (l *Leader) isSectionalizing(sw grid.SwitchIndex) bool {
	return l.cutPoints[sw] && l.draft.IsClosed(sw) && l.isDeadSwitch(sw) && !l.isSilent(sw) && l.mayHaveOpenedAlone(sw, l.model.Switches[sw].Segments[grid.From]) && l.isStorm()
}

func (l *Leader) isStorm() bool {
	count := max(4, len(l.model.Segments)/4000)
	return len(l.faultTimes) >= count && l.faultTimes[len(l.faultTimes)-count] > l.now-30*time.Second
}
