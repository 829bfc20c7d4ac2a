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
// at the next Solve that has controls on. It returns the times of the latter moves.
func (c *circuit) insertDeviceMoves(object *dss.Object) (delayedMoves []controlTime) {
	d, isSwitchControl := deviceState{terminal: "1"}, object.Class == "swtcontrol"
	delayS, isLocked, isEnabled, enabledCommand := 120.0, false, true, 0
	// pending awaits a Solve, and ignored is the last request to move, if a lock or controlmode=off suppresses it.
	var pending, ignored *value
	requestsOpen := func(v *value) bool { return slices.Contains(parseOpenStates(*v), true) }
	applyPending := func(nextCommand int) {
		if pending == nil || !isEnabled {
			return
		}
		move, hasSolve := c.findControlledSolve(max(pending.Command, enabledCommand))
		if move.delayS = delayS; move.Command > nextCommand {
			return
		}
		if isOpen := requestsOpen(pending); isLocked || !hasSolve {
			if pending.Name == "action" {
				ignored = pending
			}
		} else if isOpen != d.isOpen[0] && compareControlTimes(move, c.stopTime) < 0 {
			move.Location, d.isOpen = pending.Location, [3]bool{isOpen, isOpen, isOpen}
			d.insertMove(move.Property)
			delayedMoves = append(delayedMoves, move)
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
			case v.Name == "enabled":
				isEnabled, enabledCommand = v.parseBool(), v.Command
			case isSwitchControl && v.Name == "delay":
				delayS = v.parseNumber()
			case isSwitchControl && v.Name == "lock":
				isLocked = dss.IsYes(v.Value) // Published scripts have lock=open, which OpenDSS reads as no.
			case isLocked && (v.Name == "state" || v.Name == "action"):
				if ignored = &v; v.Name == "state" { // OpenDSS then forces the position that was last accepted.
					hasMove = true
					if pending != nil {
						isOpen := requestsOpen(pending)
						d.isOpen, pending = [3]bool{isOpen, isOpen, isOpen}, nil
					}
				}
			case isSwitchControl && !isLocked && (v.Name == "action" || v.Name == "normal"):
				pending, ignored = &v, nil
			case v.Name == "state" && object.Class == "fuse":
				copy(d.isOpen[:], parseOpenStates(v))
			case v.Name == "state" || v.Name == "action":
				isOpen := requestsOpen(&v)
				d.isOpen, hasMove, pending, ignored = [3]bool{isOpen, isOpen, isOpen}, true, nil, nil
			}
		}
		if hasMove && edit[0].Command >= object.Command { // An earlier one is what `like` has copied.
			d.insertMove(edit[0].Property)
		}
	}
	applyPending(math.MaxInt)
	if ignored != nil && requestsOpen(ignored) != d.isOpen[0] && isEnabled && !c.isReplay() {
		c.ignoredMoves[object] = *ignored
	}
	return delayedMoves
}

// refuseIgnoredMove reports a request of a SwtControl that OpenDSS ignores, unless another command has left its target
// in that position. target is nil if it is no line or transformer.
func (c *circuit) refuseIgnoredMove(object *dss.Object, target *branch) {
	v, isIgnored := c.ignoredMoves[object]
	if isIgnored && (target == nil || slices.Contains(parseOpenStates(v), true) != target.isOpen) {
		v.reportProblem("is %.80q, which OpenDSS ignores under lock=yes or controlmode=off; set state before lock", v.Value)
	}
}

// findControlledSolve returns the first Solve from command on that has controls on, and whether there is one.
// The end of the script counts as a Solve at math.MaxInt.
func (c *circuit) findControlledSolve(command int) (solve controlTime, isFound bool) {
	if index, _ := slices.BinarySearch(c.controlledSolves, command); index < len(c.controlledSolves) {
		solve.Command = c.controlledSolves[index]
		return solve, true
	}
	solve.Command = math.MaxInt
	return solve, !c.areControlsOff
}
