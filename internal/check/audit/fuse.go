package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// fuseReportTime is how long after a repair its crew has reported the replacement of a fuse.
const fuseReportTime = time.Second

func (d *runData) isFuse(index grid.SwitchIndex) bool {
	return d.model.Switches[index].Kind == grid.Fuse
}

// findLateral returns the dead segment that an open fuse supplied last, or None.
func (r *replay) findLateral(index grid.SwitchIndex) grid.SegmentIndex {
	if r.isFuse(index) && !r.switches[index].closed {
		for _, side := range r.model.Switches[index].Segments {
			if state := &r.segments[side]; !state.live && state.parent == index {
				return side
			}
		}
	}
	return grid.None
}

// countsAsConnected reports a blown fuse that no person has reported open, unless its lateral is among supplied.
func (r *replay) countsAsConnected(index grid.SwitchIndex, supplied []grid.SegmentIndex) bool {
	lateral := r.findLateral(index)
	return lateral != grid.None && !r.switches[index].isReportedOpen && !slices.Contains(supplied, lateral)
}

// handleFuseReport follows a person's report of the position of a fuse.
func (r *replay) handleFuseReport(index grid.SwitchIndex, isOpen bool) {
	if r.isFuse(index) {
		r.switches[index].isReportedOpen = isOpen
		r.notifySwitch(index)
	}
}

// findReplacementReportTime returns when a crew's close of a fuse at time now is reported, or forever
// if a manual_switch event may have made it. After a loss of the majority, the crew has contactTime.
func (r *replay) findReplacementReportTime(index grid.SwitchIndex) time.Duration {
	unreachable := r.timeline.majority.unreachable
	switch {
	case !r.isFuse(index) || r.timeline.operations.isMovedByEvent[index]:
		return forever
	case unreachable.overlaps(r.now, r.now+fuseReportTime):
		return unreachable.findGapEnd(r.now, contactTime)
	}
	return r.now + fuseReportTime
}

// listZone returns segment and all that the switches with no controller join to it, where isClosed accepts them.
func (r *replay) listZone(segment grid.SegmentIndex, isClosed func(grid.SwitchIndex) bool) []grid.SegmentIndex {
	return r.collectSegments(segment, func(index grid.SwitchIndex, _ grid.SegmentIndex) bool {
		return !r.model.Switches[index].Remote && isClosed(index)
	})
}

// isBehindFuse reports a fuse between a member of the tree and the controller that supplies its zone.
func (t *tree) isBehindFuse(segment grid.SegmentIndex) bool {
	for _, index := range t.listPath(segment) {
		if device := &t.model.Switches[index]; device.Remote || device.Kind == grid.Fuse {
			return !device.Remote
		}
	}
	return false
}

// isShownIn reports whether the fault is shown now, in the state v. One behind a fuse that failed to open in its latest
// trip is no longer shown once a crew has found another fault in its zone, and has reported the whole trunk.
func (r *replay) isShownIn(f *fault, v *variant) bool {
	if !f.isShown() || v.undoesAny(f.manualMoves) {
		return false
	}
	t := f.lastTrip
	if t == nil || !r.model.Switches[t.root].Remote || !t.isBehindFuse(f.segment) {
		return true
	}
	hasFoundFault := false
	for _, member := range r.listZone(f.segment, t.crosses) {
		if state := &r.segments[member]; state.repairReportedAt < t.t && !t.isBehindFuse(member) {
			return true
		}
		hasFoundFault = hasFoundFault || r.segments[member].faultFoundAt > t.t
	}
	return !hasFoundFault
}

// noteUnshownFaults follows a repair report for segment, which may end the showing of a fault in its zone. The report
// takes effect before its answer, so the period counts from the latest repair there, or from the
// sending of an operator's report.
func (r *replay) noteUnshownFaults(segment grid.SegmentIndex) {
	if !r.hasFuses {
		return
	}
	zone := r.listZone(segment, func(index grid.SwitchIndex) bool { return r.switches[index].closed })
	repairedAt := -forever
	for _, member := range zone {
		repairedAt = max(repairedAt, r.segments[member].repairedAt, r.segments[member].reportSentAt)
	}
	for _, f := range r.listPresentFaults(zone) {
		if f.isShown() && !f.unshown.contains(r.now) && !r.isShownIn(f, &variant{}) {
			f.unshown = append(f.unshown, interval{repairedAt, forever})
		}
	}
}

// listIsolatingSwitches returns the switches that must hold grants for the fault to be isolated with no majority.
// A network with no fuse has grants for single segments only.
func (r *replay) listIsolatingSwitches(f *fault) []grid.SwitchIndex {
	if !r.hasFuses {
		return r.model.Segments[f.segment].Switches
	}
	switches := slices.Clone(f.boundary)
	// An empty battery joins two zones for their indications, and its controller still bounds the fault's own.
	for _, segment := range r.listZone(f.segment, f.lastTrip.crosses) {
		for _, index := range r.model.Segments[segment].Switches {
			if r.timeline.switches[index].batteryEmpty.contains(f.shownAt) {
				switches = append(switches, index)
			}
		}
	}
	return slices.DeleteFunc(switches, func(index grid.SwitchIndex) bool { return !r.model.Switches[index].Remote })
}

func (o *operations) addManualEvent(model *grid.Model, event *scenario.Event) {
	for _, index := range event.ResolveSwitches(model) {
		o.isMovedByEvent[index] = true
	}
}
