package modelchange

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A controller that the next model lacks may still hold a grant. It is logged on its switch if that stays in position.
// Otherwise it is logged in the policy, and each switch that may be its device is marked.

// findRemovedController returns the controller of the switch earlier that the next model lacks, or nil.
func (c *conversion) findRemovedController(earlier grid.SwitchIndex) *statepb.RemovedController {
	switch logged, later := c.current.Switch(earlier), c.switches[earlier]; {
	case later != grid.None && c.next.Switches[later].Remote:
	case c.base.Switches[earlier].Remote && state.HasReported(logged):
		return &statepb.RemovedController{Address: uint32(c.base.GetAddress(earlier)), Version: c.index}
	case logged.RemovedController != nil:
		return &statepb.RemovedController{Address: logged.RemovedController.Address, Version: c.index}
	}
	return nil
}

// recordRemovedControllers must follow convertModes, which creates the policy.
func (c *conversion) recordRemovedControllers() {
	policy := c.Entry.Policy
	var candidates []grid.SwitchIndex
	for earlier := range grid.SwitchIndex(len(c.base.Switches)) {
		switch removed, later := c.findRemovedController(earlier), c.switches[earlier]; {
		case removed == nil:
		case c.staysInPosition(earlier):
			c.Entry.Switches[later].RemovedController = removed
			if c.base.Switches[earlier].Remote && removed.Address != state.UnknownAddress {
				c.addNote("no new tag on switch %q is confirmed until its removed controller reports that its grant "+
					"has ended; if it cannot, disconnect it, and mark the switch `controller-disconnected`",
					c.next.Switches[later].ID)
			}
		default:
			if removed.Address != state.UnknownAddress {
				policy.RemovedControllers = append(policy.RemovedControllers, removed)
			}
			if later != grid.None {
				c.Entry.Switches[later].RemovedController = nil
			}
			candidates = append(candidates, c.listSwitchesAt(earlier)...)
		}
	}
	if !state.MayHaveUnknownControllers(policy) {
		return
	}
	for later := range grid.SwitchIndex(len(c.next.Switches)) {
		if c.isNewInPosition(later) {
			candidates = append(candidates, later)
		}
	}
	for _, later := range candidates {
		if record := c.Entry.Switches[later]; record.RemovedController == nil {
			record.RemovedController = &statepb.RemovedController{Address: state.UnknownAddress}
		}
		c.mayGainController[later] = !c.next.Switches[later].Remote
	}
}
