package opendss

import (
	"cmp"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/importer/dss"
)

// readDevice puts a switch at the terminal that a Fuse, Recloser, Relay or SwtControl operates.
func (c *circuit) readDevice(object *dss.Object) {
	kinds := map[string]grid.SwitchKind{"fuse": grid.Fuse, "recloser": grid.Recloser, "relay": grid.Breaker}
	device := grid.SwitchRecord{ID: object.Name, Kind: kinds[object.Class].String()}
	target, terminalIndex, shotCount, deadTimesS, resetS := "", 0, 4, []float64{0.5, 2, 2}, 15.0
	var normal *value
	for _, v := range c.listValues(object) {
		switch v.Name {
		case "monitoredobj", "switchedobj":
			target = v.Value
		case "monitoredterm", "switchedterm":
			terminalIndex = v.parseCount(maxConductorCount) - 1
		case "normal":
			normal = &v
		case "ratedcurrent":
			device.RatingA = v.parsePositive()
		case "shots":
			shotCount = v.parseCount(grid.MaxDeadTimeCount + 1)
		case "recloseintervals":
			deadTimesS = nil
			for _, element := range v.splitArray() {
				if !strings.EqualFold(element.Value, "none") {
					deadTimesS = append(deadTimesS, element.parseNumber())
				}
			}
			shotCount = len(deadTimesS) + 1
		case "reset":
			if object.Class != "swtcontrol" {
				resetS = v.parsePositive()
			}
		}
	}
	if (object.Class == "recloser" || object.Class == "relay") && shotCount > 1 && len(deadTimesS) > 0 {
		for shot := range shotCount - 1 {
			device.RecloseS = append(device.RecloseS, deadTimesS[min(shot, len(deadTimesS)-1)])
		}
		device.ResetS = resetS
	}
	element := c.script.FindObject(target)
	c.refuseIgnoredMove(object, c.branchByObject[element])
	switch b := c.branchByObject[element]; {
	case !c.isEnabled(object):
	case element == nil:
		c.reportObject(object, "operates %.80q, which is not defined", target)
	case b == nil || b.line == nil:
		c.addNote("dropped: protective devices that operate no line", object.String())
	case terminalIndex > 1:
		c.reportObject(object, "operates terminal %d, but a line has two", terminalIndex+1)
	default:
		if normal != nil && slices.Contains(parseOpenStates(*normal), true) != b.isOpen {
			c.addNote("warning: switches whose state is not their `normal` have that state as their normal position",
				object.String())
		}
		c.mergeDevice(&b.line.devices[terminalIndex], device)
	}
}

// mergeDevice adds device to the one at a terminal, which has no id if there is none. A protective kind is kept.
func (c *circuit) mergeDevice(present *grid.SwitchRecord, device grid.SwitchRecord) {
	if present.ID != "" {
		if present.Kind != grid.Sectionalizer.String() {
			*present, device = device, *present
		}
		c.addNote("dropped: devices at a terminal that has another, which takes their position and rating", present.ID)
	}
	device.NormallyOpen = device.NormallyOpen || present.NormallyOpen
	device.RatingA = selectLowerRating(device.RatingA, present.RatingA)
	*present = device
}

// listSwitches returns the switch at each end of a line, indexed like ends. An end without one has no id.
// A line that is a switch or is disabled, and names no terminal, has it at near. At most one end is open.
func (e *emitter) listSwitches(b *branch, ends [2]*bus, near grid.Side) (switches [2]grid.SwitchRecord) {
	if b.line == nil {
		return switches
	}
	if switches = b.line.devices; b.terminals[0].bus != ends[grid.From] {
		slices.Reverse(switches[:])
	}
	first, second := &switches[near], &switches[near.Opposite()]
	if first.ID == "" && !first.NormallyOpen && (second.ID != "" || second.NormallyOpen) {
		first, second = second, first
	}
	if first.NormallyOpen && second.NormallyOpen {
		e.addNote("assumed: a line that is open at both ends is closed at one", b.Name)
	}
	first.NormallyOpen = first.NormallyOpen || b.isOpen && !second.NormallyOpen
	second.NormallyOpen = second.NormallyOpen && !first.NormallyOpen
	if b.line.isSwitch {
		first.ID = b.Name
	}
	for _, s := range [...]*grid.SwitchRecord{first, second} {
		if s.NormallyOpen && s.ID == "" {
			s.ID = b.Name
			e.addNote("assumed: lines that are open or disabled are ties", b.Name)
		}
		if s.NormallyOpen && s.Kind == grid.Fuse.String() {
			s.Kind, s.Remote = "", new(false)
			e.addNote("assumed: open fuses are ties with no controller", s.ID)
		}
		s.Kind = cmp.Or(s.Kind, grid.Sectionalizer.String())
	}
	return switches
}

// mergeSwitches returns the switch at each end of u, which every branch of u must have there.
func (e *emitter) mergeSwitches(u *bundle, near grid.Side) [2]grid.SwitchRecord {
	merged := e.listSwitches(u.branches[0], u.ends, near)
	for _, b := range u.branches[1:] {
		for side, s := range e.listSwitches(b, u.ends, near) {
			m := &merged[side]
			if s.NormallyOpen != m.NormallyOpen {
				e.reportObject(b.Object, "is open at another end than %v, between the same buses", u.branches[0].Object)
			} else if s.ID != "" && m.ID != "" {
				m.PhaseIDs, m.RatingA = u.listPhaseIDs(), selectLowerRating(m.RatingA, s.RatingA)
				e.addNote("assumed: switches between the same two buses move together", s.ID)
			} else if s.ID != m.ID {
				e.addNote("dropped: closed switches on only some of the conductors between two buses", s.ID+m.ID)
				u.ratingA, *m = min(u.ratingA, cmp.Or(s.RatingA, m.RatingA, u.ratingA)), grid.SwitchRecord{}
			}
		}
	}
	for side := range merged {
		if s := &merged[side]; s.ID != "" {
			s.RatingA = selectLowerRating(s.RatingA, u.formatRating())
		}
	}
	return merged
}
