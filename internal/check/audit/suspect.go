package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// UntestedSuspect labels a late or stranded segment that only a close with no line test onto a
// member of a failed test could restore, or only a line test that the model denies.
// Promise 1 allows that close, so the label excuses nothing.
const UntestedSuspect = "untested_suspect"

// closesOntoSuspect reports whether a close of the switch onto groups would energize, with no
// line test on which the plant and the model agree, a segment whose failed test still stands.
func (r *replay) closesOntoSuspect(index grid.SwitchIndex, groups []*group) bool {
	if r.hasLineTest[index] && r.model.Switches[index].LineTest {
		return false
	}
	return slices.ContainsFunc(groups, func(g *group) bool { return slices.ContainsFunc(g.segments, r.isSuspect) })
}

// isSuspect reports whether the segment, since its last repair, has failed a line test after
// its last supply, or had that supply from a command that energized only faults that were not shown.
func (r *replay) isSuspect(segment grid.SegmentIndex) bool {
	state := &r.segments[segment]
	return slices.ContainsFunc(state.episodes, func(e *episode) bool {
		hasTripped := e.isEnergization() && e.record.Cause == trace.CauseCommand && len(e.faults) > 0 && !slices.ContainsFunc(e.faults, (*fault).isShown)
		return (e.isFailedTest() || hasTripped) && e.record.T >= state.energizedAt && e.record.T > state.repairedAt
	})
}

// getLabel returns UntestedSuspect if the outage would have waited at most limit but for suspects, and otherwise "".
func (o *outage) getLabel(limit time.Duration) string {
	if o.unblocked-o.undecidable-o.behindSuspect <= limit {
		return UntestedSuspect
	}
	return ""
}
