package modelchange

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// checkOrders refuses a change after which an open order would describe other work.
func (c *conversion) checkOrders() {
	for _, order := range c.current.ListOrders() {
		for _, step := range order.Steps {
			if sw := grid.SwitchIndex(step.Switch); !c.staysInPosition(sw) {
				c.addObstacle("order %d of %q has a step for switch %q, which would be removed or moved; "+
					"complete or cancel the order first", order.Id, order.Holder, c.base.Switches[sw].ID)
			}
		}
	}
}

// convertOrders keeps each order on the zones of the successors of its segments.
func (c *conversion) convertOrders() {
	walker := topology.NewWalker(c.next)
	isJoint := func(sw grid.SwitchIndex) bool { return !c.next.Switches[sw].Remote && c.Entry.Switches[sw].Closed }
	for _, earlier := range c.current.ListOrders() {
		order := earlier.CloneVT()
		seeds := state.ConvertIndexes[grid.SegmentIndex](c.listSuccessors(order.Segments))
		for _, step := range order.Steps {
			step.Switch = int32(c.switches[step.Switch])
			seeds = append(seeds, c.next.Switches[step.Switch].Segments[:]...)
		}
		order.Segments = state.ConvertIndexes[int32](walker.WalkClosed(isJoint, seeds...).Segments)
		slices.Sort(order.Segments)
		c.Entry.Orders = append(c.Entry.Orders, order)
	}
}
