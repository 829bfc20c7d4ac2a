package modelchange

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func (c *conversion) addObstacle(format string, arguments ...any) {
	c.Obstacles = append(c.Obstacles, fmt.Sprintf(format, arguments...))
}

// findObstacles lists the state that the next model could not carry safely.
func (c *conversion) findObstacles() {
	for _, plan := range c.current.ActivePlans() {
		if c.isAnyAffected(plan.Segments) || c.isAnyAffected(plan.Pickups) || slices.ContainsFunc(plan.Steps, func(step *statepb.Step) bool { return c.isSwitchAffected(step.Switch) }) {
			c.addObstacle("plan %d is unfinished on a changed feeder; wait for it, or abort it", plan.Id)
		}
	}
	for _, tag := range c.current.Tags() {
		if tag.Bus != grid.None && c.buses[tag.Bus] == grid.None {
			c.addObstacle("tag %d of %q would lose its bus %q", tag.Id, tag.Holder, c.base.Buses[tag.Bus].ID)
		} else if tag.Bus == grid.None && c.switches[tag.Switch] == grid.None {
			c.addObstacle("tag %d of %q would lose its switch %q", tag.Id, tag.Holder, c.base.Switches[tag.Switch].ID)
		}
	}
	c.checkOrders()
	for i := range c.base.Switches {
		c.checkSwitch(grid.SwitchIndex(i))
	}
	for _, segment := range c.current.DeadSegments() {
		c.checkDeadSegment(segment)
	}
	c.checkRadial()
}

func (c *conversion) isAnyAffected(segments []int32) bool {
	return slices.ContainsFunc(segments, func(segment int32) bool { return c.isAffected[segment] })
}

func (c *conversion) isSwitchAffected(sw int32) bool {
	return c.isAnyAffected(state.ConvertIndexes[int32](c.base.Switches[sw].Segments[:]))
}

func (c *conversion) checkSwitch(sw grid.SwitchIndex) {
	device, record, later := &c.base.Switches[sw], c.current.Switch(sw), c.switches[sw]
	isKept := later != grid.None && c.next.Switches[later].Remote
	c.checkCandidate(sw)
	c.checkRecloseBlock(sw)
	switch {
	// An open to a broken controller stays unresolved, and must not block every change to its feeder.
	case record.Pending != nil && !isKept,
		record.Pending.GetClose() && (c.isSwitchAffected(int32(sw)) || c.isAnyAffected(record.Pending.Energizes)):
		c.addObstacle("switch %q has an unresolved command with epoch %d", device.ID, record.Pending.Epoch)
	case later == grid.None && device.NormallyOpen && record.Closed:
		c.addObstacle("tie %q would be removed while it is closed; return its feeders to normal first", device.ID)
	case later == grid.None && c.hasUnconfirmedSupply(sw) && c.mayRejoinSides(device):
		c.addObstacle("switch %q would be removed or replaced while it is, or may be, open; restore the supply through it first", device.ID)
	case isKept || later == grid.None || !device.Remote:
	case !state.HasReported(record) && (record.Unverified || record.Inferred != nil): // No command has moved it.
	case record.Unverified:
		c.addObstacle("switch %q would lose its controller while a lost command may have closed it", device.ID)
	case record.Closed == c.next.Switches[later].NormallyOpen:
		c.addObstacle("switch %q would lose its controller while it is not in its normal position", device.ID)
	}
}

// hasUnconfirmedSupply reports that sw is open beside a dead segment, may have tripped, or has a closed mark that may precede its close.
func (c *conversion) hasUnconfirmedSupply(sw grid.SwitchIndex) bool {
	record := c.current.Switch(sw)
	return c.current.MayHaveTripped(sw) || record.Closed && record.Inferred.GetByPerson() ||
		!record.Closed && slices.ContainsFunc(c.base.Switches[sw].Segments[:], c.current.IsDead)
}

// mayRejoinSides reports that each side of the removed device gains a switch with no controller, which counts as closed from the start.
func (c *conversion) mayRejoinSides(device *grid.Switch) bool {
	gainsClosedSwitch := func(successor grid.SegmentIndex) bool {
		return slices.ContainsFunc(c.next.Segments[successor].Switches, func(sw grid.SwitchIndex) bool {
			return c.earlierSwitches[sw] == grid.None && c.Entry.Switches[sw].Closed
		})
	}
	return slices.ContainsFunc(c.successors[device.Segments[grid.From]], gainsClosedSwitch) && slices.ContainsFunc(c.successors[device.Segments[grid.To]], gainsClosedSwitch)
}

func (c *conversion) checkDeadSegment(segment grid.SegmentIndex) {
	record, tests := c.current.Segment(segment), c.current.FailedTestsOf(segment)
	isSuspect := getSeverity(record.Condition) > getSeverity(statepb.Condition_CONDITION_NONE) ||
		getVerdict(record.Restriction) >= statepb.Restriction_VERDICT_DOUBTFUL
	c.checkRestriction(segment)
	if len(c.successors[segment]) == 0 && (isSuspect || len(tests) > 0 && record.Condition != statepb.Condition_CONDITION_REPAIRED) {
		c.addObstacle("segment %q may hold a fault, and would be removed; report its repair first", c.base.SegmentID(segment))
	}
	for _, test := range tests {
		if test.Assumed && grid.SegmentIndex(test.Segments[0]) == segment && test.Switch != grid.None && c.switches[test.Switch] == grid.None {
			c.addObstacle("switch %q has not reported the outcome of its line test, and would be removed", c.base.Switches[test.Switch].ID)
		}
		// The estimate follows the switches of the next model to such a segment, and may no longer reach it.
		if carried := c.tests[test.Id]; carried != nil && slices.Contains(carried.Segments, int32(segment)) && !slices.Contains(carried.Certain, int32(segment)) &&
			record.Condition != statepb.Condition_CONDITION_REPAIRED && slices.ContainsFunc(c.listSuccessors(carried.Segments), func(later int32) bool { return c.isReshaped[later] }) {
			c.addObstacle("a failed line test may have reached segment %q, and its segments would be reshaped; report its repair first", c.base.SegmentID(segment))
		}
	}
	// Voltage on the live part would clear all that is known about the dead part.
	for _, successor := range c.successors[segment] {
		index := slices.IndexFunc(c.predecessors[successor], func(other grid.SegmentIndex) bool { return !c.current.IsDead(other) })
		if index >= 0 {
			c.addObstacle("dead segment %q would be merged with live segment %q", c.base.SegmentID(segment), c.base.SegmentID(c.predecessors[successor][index]))
		} else if c.next.Segments[successor].Source != grid.None {
			c.addObstacle("dead segment %q would hold a source", c.base.SegmentID(segment))
		}
	}
}

// checkRadial refuses a model in which the present positions form a loop or join two
// sources. Switches whose position is not yet known count as open.
func (c *conversion) checkRadial() {
	sourceNode := grid.SegmentIndex(len(c.next.Segments))
	parents := slices.Repeat([]grid.SegmentIndex{grid.None}, len(c.next.Segments)+1)
	for i := range c.next.Sources {
		parents[c.next.Sources[i].Segment] = sourceNode
	}
	findRoot := func(node grid.SegmentIndex) grid.SegmentIndex {
		for parents[node] != grid.None {
			node = parents[node]
		}
		return node
	}
	for i := range c.next.Switches {
		if device := &c.next.Switches[i]; c.Entry.Switches[i].Closed {
			if a, b := findRoot(device.Segments[grid.From]), findRoot(device.Segments[grid.To]); a != b {
				parents[max(a, b)] = min(a, b)
			} else {
				c.addObstacle("closed switch %q would form a loop or join two sources; return the feeders to normal first", device.ID)
			}
		}
	}
}
