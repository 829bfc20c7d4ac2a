package modelchange

import (
	"fmt"
	"maps"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// A switch is identified by its id alone. Its position in the network only reveals a change that may have been meant
// otherwise, which is then refused.

// Identities states what has become of the switch ids that the next model lacks.
type Identities struct {
	// Renamed gives the new id by the id in force.
	Renamed map[string]string `json:"renamed_switches,omitempty"`
	// Removed lists switches that are not renamed.
	Removed []string `json:"removed_switches,omitempty"`
}

// applyRenames returns Base with the valid renames applied. Its indexes and addresses are those of Base.
func (c *Change) applyRenames() (*grid.Model, error) {
	base, next := c.Base.Model, c.Next.Model
	newIDs, isTaken := map[string]string{}, map[string]bool{}
	for _, oldID := range slices.Sorted(maps.Keys(c.Identities.Renamed)) {
		newID := c.Identities.Renamed[oldID]
		if problem := c.checkRename(oldID, newID, isTaken[newID]); problem != "" {
			c.addAmbiguity("switch %q cannot be renamed to %q: %s", oldID, newID, problem)
			continue
		}
		newIDs[oldID], isTaken[newID] = newID, true
		c.Differences = append(c.Differences, grid.Difference{
			Change: grid.Changed, Element: grid.ElementSwitch, ID: oldID, Field: fieldID, Before: oldID, After: newID,
		})
	}
	for _, id := range c.Identities.Removed {
		if !hasSwitch(base, id) || hasSwitch(next, id) || newIDs[id] != "" {
			c.addAmbiguity("switch %q is listed as removed; expected a switch of the model in force "+
				"that the new network lacks, and that is not renamed", id)
		}
	}
	if len(newIDs) == 0 {
		return base, nil
	}
	network := base.Network()
	for oldID, newID := range newIDs {
		sw := base.SwitchByID[oldID]
		network.Switches[sw].ID = newID
		if feeder := base.Switches[sw].Heads; feeder != grid.None {
			network.Feeders[feeder].Breaker = newID
		}
	}
	renamed, err := network.Build()
	if err != nil {
		return nil, err
	}
	return renamed, renamed.SetAddresses(base.ListAddresses(), base.GetAddressCount())
}

func hasSwitch(model *grid.Model, id string) bool {
	_, exists := model.SwitchByID[id]
	return exists
}

// checkRename returns why the rename is invalid, or "".
func (c *Change) checkRename(oldID, newID string, isTaken bool) string {
	switch base, next := c.Base.Model, c.Next.Model; {
	case !hasSwitch(base, oldID):
		return "the model in force lacks the first id"
	case !hasSwitch(next, newID):
		return "the new network lacks the second id"
	case hasSwitch(base, newID) || hasSwitch(next, oldID) || isTaken:
		return "one id would name two switches; use an id that no other switch has in either model"
	}
	return ""
}

func (c *Change) addAmbiguity(format string, arguments ...any) {
	c.ambiguities = append(c.ambiguities, fmt.Sprintf(format, arguments...))
}

// joinsSidesOf reports that the switch later of Next lies between the successors of the two sides of the switch
// earlier of Base. A side that has no successor matches any segment.
func (c *Change) joinsSidesOf(later, earlier grid.SwitchIndex) bool {
	before, after := c.Base.Model.Switches[earlier].Segments, c.Next.Model.Switches[later].Segments
	matches := func(earlierSide, laterSide grid.Side) bool {
		successors := c.successors[before[earlierSide]]
		return len(successors) == 0 || slices.Contains(successors, after[laterSide])
	}
	return matches(grid.From, grid.From) && matches(grid.To, grid.To) ||
		matches(grid.From, grid.To) && matches(grid.To, grid.From)
}

// listSwitchesAt returns the switches of Next that lie where the switch earlier of Base did.
func (c *Change) listSwitchesAt(earlier grid.SwitchIndex) (switches []grid.SwitchIndex) {
	for _, side := range c.Base.Model.Switches[earlier].Segments {
		for _, successor := range c.successors[side] {
			for _, later := range c.Next.Model.Segments[successor].Switches {
				if c.joinsSidesOf(later, earlier) && !slices.Contains(switches, later) {
					switches = append(switches, later)
				}
			}
		}
	}
	return switches
}

// staysInPosition reports that the switch earlier of Base is kept, between the successors of its segments.
func (c *Change) staysInPosition(earlier grid.SwitchIndex) bool {
	return c.switches[earlier] != grid.None && c.joinsSidesOf(c.switches[earlier], earlier)
}

// isNewInPosition reports that the switch later of Next is added, or moved from other segments.
func (c *Change) isNewInPosition(later grid.SwitchIndex) bool {
	return c.earlierSwitches[later] == grid.None || !c.staysInPosition(c.earlierSwitches[later])
}

// findAmbiguities refuses each switch that takes the position of another, since the two ids may name one device.
func (c *Change) findAmbiguities() {
	isRemoved := map[string]bool{}
	for _, id := range c.Identities.Removed {
		isRemoved[id] = true
	}
	for earlier := range grid.SwitchIndex(len(c.switches)) {
		oldID := c.Base.Model.Switches[earlier].ID
		if c.staysInPosition(earlier) || isRemoved[oldID] {
			continue
		}
		candidates := c.listSwitchesAt(earlier)
		index := slices.IndexFunc(candidates, c.isNewInPosition)
		if index < 0 {
			continue
		}
		switch later, newID := candidates[index], c.Next.Model.Switches[candidates[index]].ID; {
		case c.switches[earlier] != grid.None:
			c.addAmbiguity("switch %q would move to other segments, and %q take its position; an id stays with its "+
				"device, so correct the ids, or move the first switch in a change of its own", oldID, newID)
		case c.earlierSwitches[later] != grid.None:
			c.addAmbiguity("switch %q would be removed, and %q move into its position; an id stays with its device, "+
				"so correct the ids, or give `--remove %s` if that device is gone", oldID, newID, oldID)
		default:
			c.addAmbiguity("switch %q would be removed, and %q added in its position; give `--rename %s=%s` if they "+
				"are one device, or `--remove %s` if not", oldID, newID, oldID, newID, oldID)
		}
	}
}
