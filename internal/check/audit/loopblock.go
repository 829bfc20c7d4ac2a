package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// A reclose of a device on a loop would close that loop again, which promise 1 forbids. So its block is needed for as
// long as the loop may exist, whatever becomes of a tag.

// loopSamplePeriod spaces the times at which findLoopFreeEnd looks for a loop.
const loopSamplePeriod = 500 * time.Millisecond

// findLoopFreeEnd returns the end of the first tagLimit from start on that lies outside unavailable, and
// in which the device is on no possible loop.
func (r *replay) findLoopFreeEnd(index grid.SwitchIndex, unavailable intervalSet, start time.Duration) time.Duration {
	end := unavailable.findGapEnd(start, tagLimit)
	for t := start; t <= min(end, r.end); t += loopSamplePeriod {
		if r.mayLieOnLoop(index, t) {
			end = unavailable.findGapEnd(t, tagLimit)
		}
	}
	return end
}

// mayLieOnLoop reports a device that is closed or in a sequence at time t, and whose two sides other switches
// may then join, to each other or to sources.
func (r *replay) mayLieOnLoop(index grid.SwitchIndex, t time.Duration) bool {
	if !r.isInSequenceAt(index, t) && !r.history.isClosedAt(index, t) {
		return false
	}
	conducts := func(other grid.SwitchIndex, _ grid.SegmentIndex) bool {
		return other != index && (r.history.isClosedAt(other, t) || r.isAnnouncedClosedAt(other, t))
	}
	reachesSource := func(segment grid.SegmentIndex) bool {
		return slices.ContainsFunc(r.model.Segments[segment].Switches, func(other grid.SwitchIndex) bool {
			return r.model.Switches[other].Heads != grid.None && conducts(other, segment)
		})
	}
	sides, suppliedCount := r.model.Switches[index].Segments, 0
	for i, side := range sides {
		joined := r.collectSegments(side, conducts)
		if slices.Contains(joined, sides[1-i]) {
			return true
		}
		if r.isSourceSegment(side) || slices.ContainsFunc(joined, reachesSource) {
			suppliedCount++
		}
	}
	return suppliedCount == len(sides)
}

func (d *runData) isInSequenceAt(index grid.SwitchIndex, t time.Duration) bool {
	return slices.ContainsFunc(d.sequences[index], func(s sequence) bool { return s.start <= t && t < s.end })
}

// isAnnouncedClosedAt reports a switch under an open order at time t, or with a closed mark that no open one
// has replaced.
func (d *runData) isAnnouncedClosedAt(index grid.SwitchIndex, t time.Duration) bool {
	operations := &d.timeline.operations
	return slices.ContainsFunc(operations.steps, func(step *orderStep) bool {
		return step.index == index && step.start <= t && t < step.end
	}) || slices.ContainsFunc(operations.marks, func(closed positionMark) bool {
		return closed.index == index && !closed.isOpen && closed.mayPrecede(t) &&
			!operations.hasMark(index, trace.Open, func(open *write) bool {
				return open.sentAt >= closed.sentAt && open.getAcceptanceTime() <= t
			})
	})
}
