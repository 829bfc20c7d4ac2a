package modelchange

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// checkCandidate refuses to remove a segment that may hold the fault of a lateral incident at sw, or sw while it may
// be open.
func (c *conversion) checkCandidate(sw grid.SwitchIndex) {
	id := c.base.Switches[sw].ID
	for _, incident := range c.current.ListIncidentsOfSwitch(sw) {
		candidate := state.FindCandidate(incident, sw)
		for _, segment := range state.ConvertIndexes[grid.SegmentIndex](candidate.Segments) {
			if len(c.successors[segment]) == 0 &&
				(state.AwaitsMark(candidate) || !c.current.IsRepairedSince(segment, incident)) {
				c.addObstacle("segment %q may hold a fault that tripped switch %q, and would be removed; "+
					"have that switch inspected first",
					c.base.SegmentID(segment), id)
			}
		}
		if c.switches[sw] == grid.None && (state.AwaitsMark(candidate) || candidate.State == state.CandidateClosed) {
			c.addObstacle("switch %q may have tripped in incident %d, and would be removed; "+
				"have it inspected, and report the repair",
				id, incident.Id)
		}
	}
}

func (c *conversion) convertLateralIncident(incident *statepb.LateralIncident) {
	incident = incident.CloneVT()
	incident.Candidates = slices.DeleteFunc(incident.Candidates, func(candidate *state.Candidate) bool {
		return c.switches[candidate.Switch] == grid.None
	})
	for _, candidate := range incident.Candidates {
		candidate.Switch, candidate.Segments = int32(c.switches[candidate.Switch]), c.listSuccessors(candidate.Segments)
	}
	if incident.EntrySwitch = int32(c.switches[incident.EntrySwitch]); incident.EntrySwitch == grid.None {
		incident.EntrySwitch, incident.EntryCabinet = 0, 0
	}
	c.Entry.LateralIncidents = append(c.Entry.LateralIncidents, incident)
}
