package driver

import (
	"cmp"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// fuses is the crews' work on blown fuses. Passive drivers do it too, since each host closes its own fuses.
type fuses struct {
	// blown holds each fuse that protection opened, until it closes or a crew begins to replace it.
	blown map[grid.SwitchIndex]bool
	// unreported holds each fuse whose replacement the plant has yet to record.
	unreported map[grid.SwitchIndex]bool
	// waiting holds the repaired buses whose crews wait for the plant's record of the repair, or for a tag.
	waiting []grid.BusIndex
	// tagCounts holds the number of tag events in force on each segment.
	tagCounts map[grid.SegmentIndex]int
}

// supplyStep is a switch on a supply path, and the segment that it supplies.
type supplyStep struct {
	supply  grid.SwitchIndex
	segment grid.SegmentIndex
}

func (d *Driver) observeMove(index grid.SwitchIndex, position trace.Position, cause trace.Cause) {
	d.repairs.positions[index] = position
	if d.Model.Switches[index].Kind != grid.Fuse {
		return
	}
	if delete(d.fuses.blown, index); cause == trace.CauseProtection {
		d.fuses.blown[index] = true
	}
	if d.fuses.unreported[index] && position == trace.Closed {
		delete(d.fuses.unreported, index)
		d.repeatRequest(&fenmarkv1.MarkSwitchRequest{
			Options: d.makeOptions("fuse"), Switch: d.Model.Switches[index].ID, Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED,
		}, func(result) {})
	}
}

// followFuseEvent takes the start or the end of any event.
func (d *Driver) followFuseEvent(action Action) {
	switch event := action.Event; {
	case event.Type == scenario.Repair:
		d.fuses.waiting = append(d.fuses.waiting, d.Model.BusByID[event.Bus])
		d.replaceFuses()
	case event.Type == scenario.Tag && action.End:
		d.fuses.tagCounts[d.Model.GetSegmentOfBus(event.Bus)]--
		d.replaceFuses()
	case event.Type == scenario.Tag:
		d.fuses.tagCounts[d.Model.GetSegmentOfBus(event.Bus)]++
	}
}

// replaceFuses lets each waiting crew do what it can.
func (d *Driver) replaceFuses() {
	d.fuses.waiting = slices.DeleteFunc(d.fuses.waiting, func(bus grid.BusIndex) bool {
		return !d.repairs.faulted[bus] && d.replacePathFuses(d.Model.Buses[bus].Segment)
	})
}

// replacePathFuses closes each blown fuse on the supply path of segment that has no fault
// behind it. It returns false if one of those must wait for a tag.
func (d *Driver) replacePathFuses(segment grid.SegmentIndex) (isDone bool) {
	if len(d.fuses.blown) == 0 {
		return true
	}
	isDone = true
	for _, step := range d.findSupplyPath(segment) {
		switch {
		case !d.fuses.blown[step.supply]:
		case slices.ContainsFunc(d.listBehind(step, d.isClosedOrBlown), d.holdsFault):
		case slices.ContainsFunc(d.listBehind(step, d.isClosed), d.isSource): // The close would join two supplies.
		case slices.ContainsFunc(d.listBehind(step, d.isClosed), d.isTagged):
			isDone = false
		default:
			d.closeFuse(step.supply)
		}
	}
	return isDone
}

func (d *Driver) closeFuse(index grid.SwitchIndex) {
	delete(d.fuses.blown, index)
	if !d.Passive {
		d.fuses.unreported[index] = true
	}
	d.emitImpliedEvent(&scenario.Event{
		Type: scenario.ManualSwitch, Switches: []string{d.Model.Switches[index].ID}, Position: scenario.PositionClosed,
	}, false)
}

func (d *Driver) isTagged(segment grid.SegmentIndex) bool { return d.fuses.tagCounts[segment] > 0 }

func (d *Driver) isNormallyClosed(index grid.SwitchIndex) bool {
	return !d.Model.Switches[index].NormallyOpen
}

func (d *Driver) isClosed(index grid.SwitchIndex) bool {
	return cmp.Or(d.repairs.positions[index], trace.PositionOf(d.isNormallyClosed(index))) == trace.Closed
}

func (d *Driver) isClosedOrBlown(index grid.SwitchIndex) bool {
	return d.isClosed(index) || d.fuses.blown[index]
}

// findSupplyPath returns the steps from segment to a source: through closed switches,
// or failing that through blown fuses too, or failing that as in the normal state.
func (d *Driver) findSupplyPath(segment grid.SegmentIndex) (path []supplyStep) {
	for _, conducts := range []func(grid.SwitchIndex) bool{d.isClosed, d.isClosedOrBlown, d.isNormallyClosed} {
		reached, entries := d.searchSegments(segment, conducts)
		index := slices.IndexFunc(reached, d.isSource)
		if index < 0 {
			continue
		}
		for next := reached[index]; next != segment; {
			supply := entries[next]
			next = d.Model.Switches[supply].Across(next)
			path = append(path, supplyStep{supply, next})
		}
		break
	}
	return path
}

// listBehind returns the segment of step, and those that conducting switches other than its supply join to it.
func (d *Driver) listBehind(step supplyStep, conducts func(grid.SwitchIndex) bool) []grid.SegmentIndex {
	reached, _ := d.searchSegments(step.segment, func(s grid.SwitchIndex) bool { return s != step.supply && conducts(s) })
	return reached
}

func (d *Driver) isSource(segment grid.SegmentIndex) bool {
	return d.Model.Segments[segment].Source != grid.None
}

// searchSegments returns, nearest first, the segments that conducting switches join to start, and
// the switch through which it entered each. It does not continue from a source's bus.
func (d *Driver) searchSegments(
	start grid.SegmentIndex, conducts func(grid.SwitchIndex) bool,
) (reached []grid.SegmentIndex, entries map[grid.SegmentIndex]grid.SwitchIndex) {
	reached, entries = []grid.SegmentIndex{start}, map[grid.SegmentIndex]grid.SwitchIndex{start: grid.None}
	for next := 0; next < len(reached); next++ {
		for _, index := range d.Model.Segments[reached[next]].Switches {
			far := d.Model.Switches[index].Across(reached[next])
			if _, isReached := entries[far]; !isReached && !d.isSource(reached[next]) && conducts(index) {
				reached, entries[far] = append(reached, far), index
			}
		}
	}
	return reached, entries
}
