// Package modelchange carries the supervisor's state from one network model to the next.
//
// Prepare does the work that depends only on the two models, and may run on any
// goroutine. The leader then calls Convert, and logs its result as one entry that
// replaces the whole state. docs/model-change.md gives the rules.
package modelchange

import (
	"maps"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// elementGateway is the grid.Difference element of a substation's gateway.
const elementGateway = "gateway"

// fieldID is the grid.Difference field of a renamed switch.
const fieldID = "id"

// Version is a model with its encoding in the log, which is nil for the initial model.
type Version struct {
	Model  *grid.Model
	Record *statepb.Model
}

// Change is an immutable comparison of two models.
type Change struct {
	Base, Next  Version
	Identities  Identities
	Differences []grid.Difference

	// ambiguities are the obstacles that no state removes.
	ambiguities []string
	// earlierSwitches is the inverse of switches.
	earlierSwitches []grid.SwitchIndex
	// switches and buses give, by index in Base, the index in Next or grid.None.
	switches []grid.SwitchIndex
	buses    []grid.BusIndex
	// predecessors gives, for each segment of Next, the segments of Base whose state
	// it takes over. successors is the inverse.
	predecessors, successors [][]grid.SegmentIndex
	// isExtension marks the segments of Next that share nothing with their predecessors, and only border them.
	isExtension []bool
	// isReshaped marks the segments of Next that are split, merged, new, or bounded by other switches.
	isReshaped []bool
	// isAffected marks the segments of Base on a feeder with a difference that planning depends on.
	isAffected []bool
}

// Prepare compares next with base, and sets the controller addresses of next.
// gateways adds to those of base. firstFreeAddress is as in Model.InheritAddresses.
func Prepare(base Version, next *grid.Model, gateways map[string]string, firstFreeAddress int) (*Change, error) {
	return PrepareWithIdentities(base, next, gateways, firstFreeAddress, Identities{})
}

// PrepareWithIdentities is Prepare for a change that may rename or replace switches.
func PrepareWithIdentities(
	base Version, next *grid.Model, gateways map[string]string, firstFreeAddress int, identities Identities,
) (*Change, error) {
	c := &Change{Base: base, Next: Version{Model: next}, Identities: identities}
	renamed, err := c.applyRenames()
	if err != nil {
		return nil, err
	}
	if err := next.InheritAddresses(renamed, firstFreeAddress); err != nil {
		return nil, err
	}
	record, err := encodeModel(next)
	if err != nil {
		return nil, err
	}
	record.InitialDigest, record.Gateways = base.Record.GetInitialDigest(), map[string]string{}
	if base.Record == nil {
		record.InitialDigest = base.Model.GetDigest()
	}
	c.Next.Record, c.Differences = record, append(c.Differences, grid.Compare(renamed, next)...)
	maps.Copy(record.Gateways, base.Record.GetGateways())
	for _, id := range slices.Sorted(maps.Keys(gateways)) {
		if earlier := record.Gateways[id]; earlier != gateways[id] {
			c.Differences = append(c.Differences, grid.Difference{
				Change: grid.Changed, Element: elementGateway, ID: id, Field: "address", Before: earlier, After: gateways[id],
			})
		}
		record.Gateways[id] = gateways[id]
	}
	for i := range renamed.Switches {
		c.switches = append(c.switches, findIndex(next.SwitchByID, renamed.Switches[i].ID))
	}
	for i := range next.Switches {
		c.earlierSwitches = append(c.earlierSwitches, findIndex(renamed.SwitchByID, next.Switches[i].ID))
	}
	for i := range base.Model.Buses {
		c.buses = append(c.buses, findIndex(next.BusByID, base.Model.Buses[i].ID))
	}
	c.matchSegments()
	c.markAffected(renamed)
	c.findAmbiguities()
	return c, nil
}

func findIndex[Index ~int32](byID map[string]Index, id string) Index {
	if index, exists := byID[id]; exists {
		return index
	}
	return grid.None
}

func indexLines(model *grid.Model) map[string]grid.SegmentIndex {
	segments := make(map[string]grid.SegmentIndex, len(model.Lines))
	for _, line := range model.Lines {
		segments[line.ID] = model.Buses[line.Buses[grid.From]].Segment
	}
	return segments
}

func (c *Change) linkSegments(earlier, later grid.SegmentIndex) {
	if !slices.Contains(c.predecessors[later], earlier) {
		c.predecessors[later] = append(c.predecessors[later], earlier)
		c.successors[earlier] = append(c.successors[earlier], later)
	}
}

// matchSegments links segments that share a bus or a line. One that shares neither
// is matched by the terminals of its switches, or else extends its neighbours.
func (c *Change) matchSegments() {
	base, next := c.Base.Model, c.Next.Model
	c.predecessors, c.successors = make([][]grid.SegmentIndex, len(next.Segments)), make([][]grid.SegmentIndex, len(base.Segments))
	for earlier, later := range c.buses {
		if later != grid.None {
			c.linkSegments(base.Buses[earlier].Segment, next.Buses[later].Segment)
		}
	}
	lineSegments := indexLines(base)
	for _, line := range next.Lines {
		if earlier, exists := lineSegments[line.ID]; exists {
			c.linkSegments(earlier, next.Buses[line.Buses[grid.From]].Segment)
		}
	}
	c.isExtension, c.isReshaped = make([]bool, len(next.Segments)), make([]bool, len(next.Segments))
	for i := range next.Segments {
		segment := grid.SegmentIndex(i)
		if len(c.predecessors[segment]) > 0 {
			continue
		}
		for _, sw := range next.Segments[segment].Switches {
			if earlier := c.earlierSwitches[sw]; earlier != grid.None {
				c.linkSegments(base.Switches[earlier].Segments[next.Switches[sw].SideOf(segment)], segment)
			}
		}
		c.isExtension[segment] = len(c.predecessors[segment]) == 0
	}
	c.linkExtensions()
	for i, predecessors := range c.predecessors {
		c.isReshaped[i] = len(predecessors) != 1 || c.isExtension[i] || !c.hasSameBoundary(predecessors[0], grid.SegmentIndex(i))
	}
}

// linkExtensions gives each extension the predecessors of its parent in the normal state.
func (c *Change) linkExtensions() {
	next := c.Next.Model
	for i := range next.Feeders {
		isVisited := map[grid.SegmentIndex]bool{}
		for _, segment := range next.Feeders[i].Segments { // parents come first
			for _, sw := range next.Segments[segment].Switches {
				if parent := next.Switches[sw].Across(segment); c.isExtension[segment] && !next.Switches[sw].NormallyOpen && isVisited[parent] {
					for _, earlier := range c.predecessors[parent] {
						c.linkSegments(earlier, segment)
					}
				}
			}
			isVisited[segment] = true
		}
	}
}

func (c *Change) hasSameBoundary(earlier, later grid.SegmentIndex) bool {
	before, after := c.Base.Model.Segments[earlier].Switches, c.Next.Model.Segments[later].Switches
	return len(before) == len(after) && !slices.ContainsFunc(before, func(sw grid.SwitchIndex) bool { return !slices.Contains(after, c.switches[sw]) })
}

// markAffected takes the result of applyRenames, whose ids are those of the differences.
func (c *Change) markAffected(base *grid.Model) {
	c.isAffected = make([]bool, len(base.Segments))
	affectSegment := func(segment grid.SegmentIndex) {
		if feeder := base.Segments[segment].Feeder; feeder != grid.None && !c.isAffected[segment] {
			for _, member := range base.Feeders[feeder].Segments {
				c.isAffected[member] = true
			}
		}
	}
	for _, segment := range c.listChangedSegments(base) {
		affectSegment(segment)
	}
	for _, segment := range c.listChangedSegments(c.Next.Model) {
		for _, earlier := range c.predecessors[segment] {
			affectSegment(earlier)
		}
	}
}

// listChangedSegments returns the segments of model that the differences touch. A
// difference in a source or a feeder touches the first segment of its feeders.
func (c *Change) listChangedSegments(model *grid.Model) (segments []grid.SegmentIndex) {
	lineSegments := indexLines(model)
	addFeeders := func(isChanged func(*grid.Feeder) bool) {
		for i := range model.Feeders {
			if isChanged(&model.Feeders[i]) {
				segments = append(segments, model.Switches[model.Feeders[i].Breaker].Segments[:]...)
			}
		}
	}
	for _, d := range c.Differences {
		if d.Field == fieldID || d.Field == "name" || d.Field == "x" || d.Field == "y" || d.Field == "customers" {
			continue
		}
		switch d.Element {
		case grid.ElementNetwork:
			addFeeders(func(*grid.Feeder) bool { return true })
		case grid.ElementSource:
			addFeeders(func(f *grid.Feeder) bool { return model.Sources[f.Source].ID == d.ID })
		case grid.ElementFeeder:
			if feeder, exists := model.FeederByID[d.ID]; exists {
				segments = append(segments, model.Switches[model.Feeders[feeder].Breaker].Segments[:]...)
			}
		case grid.ElementSwitch:
			if sw, exists := model.SwitchByID[d.ID]; exists {
				segments = append(segments, model.Switches[sw].Segments[:]...)
			}
		case grid.ElementLine:
			if segment, exists := lineSegments[d.ID]; exists {
				segments = append(segments, segment)
			}
		case grid.ElementBus:
			if bus, exists := model.BusByID[d.ID]; exists {
				segments = append(segments, model.Buses[bus].Segment)
			}
		}
	}
	return segments
}

// listSuccessors converts the segment indexes of a record, and keeps their order.
func (c *Change) listSuccessors(segments []int32) (converted []int32) {
	for _, segment := range segments {
		for _, successor := range c.successors[segment] {
			if !slices.Contains(converted, int32(successor)) {
				converted = append(converted, int32(successor))
			}
		}
	}
	return converted
}
