package advice

import (
	"cmp"
	"fmt"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/supply"
	"fenmark.example/fenmark/internal/util/wording"
)

// The causes of a segment that counts as live, and whose supply is unknown.
const (
	CausePossibleTrip    = "possible_trip"
	CausePositionUnknown = "position_unknown"
	CauseUnobserved      = "unobserved"
)

// ExplainUnknown returns why a segment that counts as live may be dead.
func (a *Advisor) ExplainUnknown(segment grid.SegmentIndex) Reason {
	switch answer := a.Supply.GetSupply(segment); answer.Doubt {
	case supply.BehindCandidate:
		return a.explainCandidate(answer.Switch)
	case supply.SourceLost:
		return Reason{
			Cause: CauseSourceLost, Detail: a.describeLoss(segment) + ", and may return at any time",
			NextAction: Advise("%s", sourceAdvice),
		}
	case supply.BehindOrder:
		return Reason{
			Cause: CausePositionUnknown, Detail: "an open switching order moves " + a.model.Switches[answer.Switch].ID,
			NextAction: Advise("Complete or cancel the order when the crew has finished."),
		}
	case supply.Contradicted:
		return Reason{
			Cause:      CausePositionUnknown,
			Detail:     "switches that are recorded closed join it to a dead segment, so one of them is open",
			NextAction: a.adviseInspection(segment),
		}
	default:
		return Reason{
			Cause: CauseUnobserved, Detail: "no controller reports its voltage",
			NextAction: Advise("Have the radio links of the switches around it checked."),
		}
	}
}

// adviseInspection returns the next action for a segment whose zone contradicts the recorded positions.
func (a *Advisor) adviseInspection(segment grid.SegmentIndex) *fenmarkv1.NextAction {
	if a.HasUnsensedSupply(segment) { // Its marks are in place, and a further one would change nothing.
		action := a.adviseOnSegment(fenmarkv1.NextAction_KIND_REPORT_REPAIR, segment,
			"No sensor can confirm the supply of %s. Have a crew check the switches on its supply path and patrol it. "+
				"Record any that is open, and otherwise report the segment repaired.")
		action.Id = a.current.Segment(segment).Incident
		return action
	}
	sw := a.Supply.GetSupply(segment).Switch
	if sw == grid.None || a.model.Switches[sw].Remote {
		return Advise("%s", leaderAdvice[CausePositionUnknown])
	}
	action := a.adviseOnSwitch(fenmarkv1.NextAction_KIND_MARK_OPEN, sw,
		"Have a crew inspect %s first, then the other fuses and manual switches on its supply path. Record each position.")
	action.NeedsInspection = true
	return action
}

// explainCandidate returns the Reason of the segments behind sw, a candidate of a lateral incident.
func (a *Advisor) explainCandidate(sw grid.SwitchIndex) Reason {
	id := a.model.Switches[sw].ID
	reason := Reason{Cause: CausePossibleTrip,
		Detail: "fault current that no reported trip explains may have opened " + id}
	switch {
	case a.model.Switches[sw].Remote:
		reason.NextAction = Advise("Restore the radio of %s.", id)
	case a.current.MayHaveTripped(sw):
		reason.NextAction = a.adviseOnSwitch(fenmarkv1.NextAction_KIND_MARK_OPEN, sw,
			"Have a crew inspect %s. Record it as open if it has blown, and otherwise as closed.")
		reason.NextAction.NeedsInspection = true
	default:
		suspects := a.listSuspects(sw)
		reason.Detail += ", whose closed mark proves no repair"
		reason.NextAction = a.adviseReport(suspects)
		reason.NextAction.Id = 0
		reason.NextAction.Text = fmt.Sprintf("Have a crew check %s, then report each one repaired.", a.NameSegments(suspects))
	}
	return reason
}

// listSuspects returns the unrepaired segments of the candidate sw, in ascending order.
func (a *Advisor) listSuspects(sw grid.SwitchIndex) (suspects []grid.SegmentIndex) {
	for _, incident := range a.current.ListIncidentsOfSwitch(sw) {
		for _, segment := range state.ConvertIndexes[grid.SegmentIndex](state.FindCandidate(incident, sw).Segments) {
			if !a.current.IsRepairedSince(segment, incident) {
				suspects = append(suspects, segment)
			}
		}
	}
	slices.Sort(suspects)
	return slices.Compact(suspects)
}

// findBlownFuse returns the fuse that has blown between a dead segment and the live part of its zone, or grid.None.
func (a *Advisor) findBlownFuse(segment grid.SegmentIndex) grid.SwitchIndex {
	if a.current.CountCandidates() == 0 {
		return grid.None
	}
	if sw := a.Supply.GetSupply(segment).Switch; sw != grid.None && a.current.HasBlown(sw) {
		return sw
	}
	return grid.None
}

// AddPossibleFault returns the Reason of a dead segment, with the lateral incidents whose fault may lie there added to
// its Detail.
func (a *Advisor) AddPossibleFault(segment grid.SegmentIndex, reason Reason) Reason {
	var switches []grid.SwitchIndex
	for _, candidate := range a.current.ListSuspectingCandidates(segment) {
		if sw := grid.SwitchIndex(candidate.Switch); !slices.Contains(switches, sw) {
			switches = append(switches, sw)
		}
	}
	if len(switches) > 0 && reason.Detail != "" && reason.Cause != CauseFaulted {
		reason.Detail += "; it may hold a fault that opened " + a.nameSwitches(switches)
	}
	return reason
}

// findCandidateAbove returns a switch on the supply path of segment that may have tripped, or grid.None.
func (a *Advisor) findCandidateAbove(segment grid.SegmentIndex) grid.SwitchIndex {
	for _, sw := range a.walker.FindSupplyPath(a.current.IsClosed, segment) {
		if a.current.MayHaveTripped(sw) {
			return sw
		}
	}
	return grid.None
}

func (a *Advisor) isBehindCandidate(segment grid.SegmentIndex) bool {
	return a.findCandidateAbove(segment) != grid.None
}

// maxNamedCandidates bounds the candidates in the text of an incident.
const maxNamedCandidates = 3

// DescribeLateralIncident returns what remains to be done for incident.
// It returns nil if the fuse is known and its segments count as dead, since those then show the fault.
func (a *Advisor) DescribeLateralIncident(incident *statepb.LateralIncident) *fenmarkv1.LateralIncident {
	described := &fenmarkv1.LateralIncident{Id: incident.Id, SinceUnixMs: incident.WallMs, LoadDropKw: incident.LoadDropKw}
	var open []grid.SwitchIndex
	isUninspected := func(candidate *state.Candidate) bool { return candidate.State == state.CandidateUninspected }
	hasUninspected, isOut := slices.ContainsFunc(incident.Candidates, isUninspected), !incident.Explained
	for _, candidate := range incident.Candidates {
		sw := grid.SwitchIndex(candidate.Switch)
		isOut = isOut && isUninspected(candidate)
		if !isUninspected(candidate) &&
			(hasUninspected || candidate.State != state.CandidateClosed || len(a.listSuspects(sw)) == 0) {
			continue
		}
		row := &fenmarkv1.LateralIncident_Candidate{Switch: a.model.Switches[sw].ID, Kw: candidate.Kw}
		for _, segment := range a.current.ListSegmentsBehind(a.walker, candidate,
			func(grid.SwitchIndex) bool { return true }) {
			if !a.current.IsDead(segment) {
				row.Customers += int32(a.model.Segments[segment].Customers)
			}
		}
		if len(open) == 0 || row.Customers < described.MinCustomers {
			described.MinCustomers = row.Customers
		}
		described.MaxCustomers = max(described.MaxCustomers, row.Customers)
		open, described.Candidates = append(open, sw), append(described.Candidates, row)
	}
	if len(open) == 0 {
		return nil
	}
	if !isOut {
		described.MinCustomers = 0
	}
	described.Feeder = a.model.Feeders[a.model.Switches[open[0]].Feeder].ID
	described.Text, described.NextAction = a.describeCandidates(described, open), a.explainCandidate(open[0]).NextAction
	if hasUninspected && len(open) > 1 || incident.Explained && hasUninspected {
		described.NextAction.Text += " A report of the found fault ends the search."
	}
	return described
}

func (a *Advisor) describeCandidates(described *fenmarkv1.LateralIncident, open []grid.SwitchIndex) string {
	names := a.nameSwitches(open[:min(len(open), maxNamedCandidates)])
	text := "Possible outage: fault current that no reported trip explains may have opened "
	switch {
	case len(open) == 1:
		text += names
	case described.LoadDropKw != nil:
		text += fmt.Sprintf("one of %d switches, by the drop of %.0f kW likeliest %s", len(open), *described.LoadDropKw,
			names)
	default:
		text += fmt.Sprintf("one of %d switches, among them %s", len(open), names)
	}
	customers := wording.FormatQuantity(int(described.MaxCustomers), "customer")
	if described.MinCustomers < described.MaxCustomers {
		customers = fmt.Sprintf("%d to %s", described.MinCustomers, customers)
	}
	return text + "; that affects " + customers
}

// ListIncidentsWithCandidates returns the lateral incidents that have a candidate on feeder, in order of id.
func (a *Advisor) ListIncidentsWithCandidates(feeder grid.FeederIndex) (incidents []*statepb.LateralIncident) {
	if a.current.CountCandidates() == 0 {
		return nil
	}
	for _, sw := range a.model.Feeders[feeder].Switches {
		incidents = append(incidents, a.current.ListIncidentsOfSwitch(sw)...)
	}
	slices.SortFunc(incidents, func(x, y *statepb.LateralIncident) int { return cmp.Compare(x.Id, y.Id) })
	return slices.Compact(incidents)
}

// ListLateralIncidents describes the lateral incidents that need a person, and whose first open candidate is on feeder.
func (a *Advisor) ListLateralIncidents(feeder grid.FeederIndex) (incidents []*fenmarkv1.LateralIncident) {
	for _, incident := range a.ListIncidentsWithCandidates(feeder) {
		if described := a.DescribeLateralIncident(incident); described.GetFeeder() == a.model.Feeders[feeder].ID {
			incidents = append(incidents, described)
		}
	}
	return incidents
}
