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

var envMin, envSize, envWait, envNormal = env("CUT_MIN", 1000), env("CUT_SIZE", 4), env("CUT_WAIT", 150), env("CUT_NORMAL", 0)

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
					if cuts[sw] = sizes[segment] >= envSize && device.Remote && device.LineTest; !cuts[sw] {
						sizes[parent] += sizes[segment]
					}
				}
			}
		}
	}
	return cuts
}

func (l *Leader) expectCuts(view *planView) {
	for _, segment := range view.area {
		for _, sw := range l.model.Segments[segment].Switches {
			if l.cutPoints[sw] && view.IsClosed(sw) && view.CanOpen(sw) && l.now < l.draft.SegmentTimes(segment).DiedBefore+2*time.Second {
				view.addOpen(sw)
			}
		}
	}
}
