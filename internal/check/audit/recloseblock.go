package audit

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// listReclosingDevices returns the devices with reclose_s that could energize the zone of a tag through the switches
// that are closed in the state v: those between it and a source, and those whose next shot would supply it.
func (r *replay) listReclosingDevices(g *tag, v *variant) (devices []grid.SwitchIndex) {
	var visited []grid.SegmentIndex
	isClosed := func(index grid.SwitchIndex) bool { return r.isClosedIn(v, index) }
	for _, start := range r.listTaggedZone(g, v, g.start+maxEventLateness) {
		if slices.Contains(visited, start) {
			continue
		}
		component := r.collectComponent(start, v)
		visited = append(visited, component...)
		for _, segment := range component {
			for _, index := range r.model.Segments[segment].Switches {
				if r.model.Switches[index].Heads != grid.None && isClosed(index) {
					devices = append(devices, r.buildTree(index, segment, isClosed).listPath(start)...)
				} else if r.isInDeadTime(index) && !r.segments[segment].live && r.segments[segment].parent == index &&
					!r.losesSourceIn(v, r.model.Switches[index].Across(segment)) {
					devices = append(devices, index)
				}
			}
		}
	}
	return slices.DeleteFunc(devices, func(index grid.SwitchIndex) bool {
		return !r.model.Switches[index].HasReclosing()
	})
}

// losesSourceIn reports that segment is joined to a source, and would not be in the state v.
func (r *replay) losesSourceIn(v *variant, segment grid.SegmentIndex) bool {
	return r.findSourceIn(v, segment) == grid.None && r.findSourceIn(&variant{}, segment) != grid.None
}

// checkRecloseBlocks checks that reclosing is blocked in each device that could energize the confirmed
// tag g after occasion.
func (r *replay) checkRecloseBlocks(g *tag, occasion string) {
	if !r.hasReclosing {
		return
	}
	for _, index := range r.listReclosingDevices(g, &variant{}) {
		g.devices = appendUnique(g.devices, index)
		r.checkRecloseBlock(g, index, occasion)
	}
}

func (r *replay) checkRecloseBlock(g *tag, index grid.SwitchIndex, occasion string) {
	r.reportTagHazard(g, func(v *variant) *hazard {
		if r.switches[index].isRecloseBlocked || !slices.Contains(r.listReclosingDevices(g, v), index) {
			return nil
		}
		id := r.model.Switches[index].ID
		return newHazard([]string{id, g.bus}, "switch %q could reclose onto the tag on bus %q after %s", id, g.bus,
			occasion)
	})
}

// checkBlocksAfterClose checks the devices that a commanded close has put between a source and the tags on joined.
func (r *replay) checkBlocksAfterClose(record *trace.Record, joined []grid.SegmentIndex) {
	for _, g := range r.listConfirmedTags(joined, &variant{}) {
		r.checkRecloseBlocks(g, fmt.Sprintf("the close of switch %q", record.Switch))
	}
}

func (r *replay) handleRecloseBlock(record *trace.Record) {
	index := r.model.SwitchByID[record.Switch]
	if r.switches[index].isRecloseBlocked = record.Blocked; record.Blocked {
		return
	}
	for _, g := range r.listConfirmedTags(r.listJoinedSegments(index), &variant{}) {
		r.checkRecloseBlock(g, index, "its block ended")
	}
}
