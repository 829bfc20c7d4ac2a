package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// episode is an energization, a loss of supply or a failed line test, with the segments that it reached.
type episode struct {
	*tree
	record *trace.Record
	// faults holds those that were present in the segments.
	faults []*fault
	// trip is nil unless protection caused the loss.
	trip *trip
}

// addEpisode records what the switch reaches on the side of first.
func (r *replay) addEpisode(record *trace.Record, index grid.SwitchIndex, first grid.SegmentIndex) *episode {
	e := &episode{record: record, tree: r.buildTree(index, first, func(other grid.SwitchIndex) bool { return r.switches[other].closed })}
	e.faults = r.listPresentFaults(e.segments)
	for _, segment := range e.segments {
		r.segments[segment].episodes = append(r.segments[segment].episodes, e)
	}
	return e
}

func (e *episode) isEnergization() bool { return e.record.Position == trace.Closed }
func (e *episode) isFailedTest() bool   { return e.record.Type == trace.TypeLineTestFailed }

// isSourceChange reports the loss or the return of a source. The root is then a breaker that has not moved.
func (e *episode) isSourceChange() bool { return e.record.Type == trace.TypeSource }

// findEpisodeReportTime returns when the move or the change of a source that caused the episode is reported.
func (d *runData) findEpisodeReportTime(e *episode) time.Duration {
	if e.isSourceChange() {
		return d.timeline.findContactEnd(e.root, e.record.T)
	}
	return d.findReportTime(e.root, e.record.T)
}

// keptSupplyState reports whether the segment was live, or else dead, throughout a past period.
func (r *replay) keptSupplyState(segment grid.SegmentIndex, isLive bool, period interval) bool {
	for _, e := range slices.Backward(r.segments[segment].episodes) {
		if !e.isFailedTest() && e.record.T <= period.end {
			return e.record.T < period.start && e.isEnergization() == isLive
		}
	}
	return isLive
}
