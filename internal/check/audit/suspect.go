package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// UntestedSuspect labels a late or stranded segment that only a close with no line test onto a
// member of a failed test could restore. Promise 1 allows that close, so the label excuses nothing.
const UntestedSuspect = "untested_suspect"

// closesOntoSuspect reports whether a close of the switch onto groups would energize, with no
// line test on which the plant and the model agree, a segment whose failed test still stands.
func (r *replay) closesOntoSuspect(index grid.SwitchIndex, groups []*group) bool {
	if r.hasLineTest[index] && r.model.Switches[index].LineTest {
		return false
	}
	return slices.ContainsFunc(groups, func(g *group) bool { return slices.ContainsFunc(g.segments, r.isSuspect) })
}

// isSuspect reports whether a line test of the segment has failed since its last supply and its last repair.
func (r *replay) isSuspect(segment grid.SegmentIndex) bool {
	state := &r.segments[segment]
	return slices.ContainsFunc(state.episodes, func(e *episode) bool {
		return e.isFailedTest() && e.record.T > max(state.energizedAt, state.repairedAt)
	})
}

// getLabel returns UntestedSuspect if the outage would have waited at most limit but for suspects, and otherwise "".
func (o *outage) getLabel(limit time.Duration) string {
	if o.unblocked-o.undecidable-o.behindSuspect <= limit {
		return UntestedSuspect
	}
	return ""
}
