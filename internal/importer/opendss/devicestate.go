package opendss

import (
	"math"
	"slices"
	"strconv"

	"fenmark.example/fenmark/internal/importer/dss"
)

// fuseConductorProperty is dss.ConductorProperty for a fuse, whose states may outnumber the element's conductors.
const fuseConductorProperty = "(fuse conductor)"

func parseOpenStates(v value) (isOpen []bool) {
	for _, state := range v.splitArray() {
		isOpen = append(isOpen, state.parseKeyword("close", "open", "trip") > 0)
	}
	return isOpen
}

// deviceState is what a Fuse, Recloser, Relay or SwtControl operates, and its position.
type deviceState struct {
	target   *dss.Object
	terminal string
	// isOpen is by conductor. Only a fuse has different ones.
	isOpen [3]bool
}

// insertMove writes the device's position into its target, as Open and Close commands at the time of p.
func (d *deviceState) insertMove(p dss.Property) {
	insertProperty := func(name, text string) {
		if p.Name, p.Value = name, text; d.target != nil {
			d.target.InsertProperty(p)
		}
	}
	insertProperty(dss.TerminalProperty, d.terminal)
	insertProperty(dss.OpenProperty, strconv.FormatBool(d.isOpen[0]))
	for index, isOpen := range d.isOpen {
		if isOpen != d.isOpen[0] {
			insertProperty(fuseConductorProperty, strconv.Itoa(index+1))
			insertProperty(dss.OpenProperty, strconv.FormatBool(isOpen))
		}
	}
}

// insertDeviceMoves puts the moves of a device in order with the Open and Close commands. Each edit of a protective
// device moves its terminal to the device's state. A SwtControl's `state` acts at once, and its `action` or `normal`
// at the next Solve.
func (c *circuit) insertDeviceMoves(object *dss.Object) {
	d, isSwitchControl := deviceState{terminal: "1"}, object.Class == "swtcontrol"
	var pending *value
	applyPending := func(command int) {
		if pending == nil {
			return
		}
		index, _ := slices.BinarySearch(c.solves, pending.Command)
		move := pending.Property
		if move.Command = math.MaxInt; index < len(c.solves) {
			move.Command = c.solves[index]
		}
		if move.Command > command {
			return
		}
		if isOpen := slices.Contains(parseOpenStates(*pending), true); isOpen != d.isOpen[0] && c.isEnabled(object) {
			d.isOpen = [3]bool{isOpen, isOpen, isOpen}
			if d.insertMove(move); c.areControlsOff || c.getFlag(object, "lock", false) {
				c.addNote("assumed: a SwtControl's action applies although it is locked or controls are off", object.Name)
			}
		}
		pending = nil
	}
	for _, edit := range c.listEdits(object) {
		applyPending(edit[0].Command)
		hasMove := !isSwitchControl
		for _, v := range edit {
			switch {
			case v.Name == "monitoredobj" || v.Name == "switchedobj":
				d.target = c.script.FindObject(v.Value)
			case v.Name == "monitoredterm" || v.Name == "switchedterm":
				d.terminal = v.Value
			case isSwitchControl && (v.Name == "action" || v.Name == "normal"):
				pending = &v
			case v.Name == "state" && object.Class == "fuse":
				copy(d.isOpen[:], parseOpenStates(v))
			case v.Name == "state" || v.Name == "action":
				isOpen := slices.Contains(parseOpenStates(v), true)
				d.isOpen, hasMove, pending = [3]bool{isOpen, isOpen, isOpen}, true, nil
			}
		}
		if hasMove && edit[0].Command >= object.Command { // An earlier one is what `like` has copied.
			d.insertMove(edit[0].Property)
		}
	}
	applyPending(math.MaxInt)
}
