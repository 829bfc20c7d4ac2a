package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

// Format 3 flagged each switch that may have cleared fault current, and did not count the passages. The switches of one
// feeder that it flagged together become one uncounted incident, in which a finding at one releases no other.

// convertPossibleTrip replaces the possible trip that format 3 logged for sw by a candidate.
func (o *Observer) convertPossibleTrip(sw grid.SwitchIndex) {
	record := *o.Draft.Switch(sw)
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) {
		record.MayHaveTripped, record.TripZone, record.TripBeforeMs = false, nil, 0
	})
	candidate := &state.Candidate{Switch: int32(sw), Segments: record.TripZone}
	candidate.Kw = o.sumNominalKW(o.listSegmentsBehind(candidate))
	incidents := o.Draft.ListLateralIncidents()
	var incident *statepb.LateralIncident
	if index := slices.IndexFunc(incidents, func(other *statepb.LateralIncident) bool {
		return other.Uncounted && other.BeforeMs == record.TripBeforeMs &&
			o.Model.Switches[other.Candidates[0].Switch].Feeder == o.Model.Switches[sw].Feeder
	}); index >= 0 {
		incident = incidents[index].CloneVT()
	} else {
		age := o.Draft.LogTime(o.Now) - term.FromMS(record.TripBeforeMs)
		incident = &statepb.LateralIncident{
			Id: o.Draft.AllocateID(), BeforeMs: record.TripBeforeMs, WallMs: o.Draft.WallMS() - age.Milliseconds(),
			Uncounted: true,
		}
	}
	incident.Candidates = append(incident.Candidates, candidate)
	o.putIncident(incident)
}

// absorbConvertedTrips ends the results of convertPossibleTrip that the retained passage of incident accounts for.
func (o *Observer) absorbConvertedTrips(incident *statepb.LateralIncident) {
	isUnaccounted := func(converted *state.Candidate) bool {
		own := state.FindCandidate(incident, grid.SwitchIndex(converted.Switch))
		return own == nil || converted.State != state.CandidateUninspected ||
			!slices.Equal(slices.Sorted(slices.Values(own.Segments)), converted.Segments)
	}
	for _, candidate := range incident.Candidates {
		for _, other := range o.Draft.ListIncidentsOfSwitch(grid.SwitchIndex(candidate.Switch)) {
			if other.Uncounted && other.WallMs >= incident.WallMs && !slices.ContainsFunc(other.Candidates, isUnaccounted) {
				incident.BeforeMs, incident.Uncounted = max(incident.BeforeMs, other.BeforeMs), true
				o.Draft.Remove(other.Id)
			}
		}
	}
}

// splitUncountedIncident precedes a finding that found has cleared incident. If that is uncounted, the search continues
// among its other candidates in a new incident.
func (o *Observer) splitUncountedIncident(incident *statepb.LateralIncident, found *state.Candidate) {
	if !incident.Uncounted {
		return
	}
	remaining := &statepb.LateralIncident{BeforeMs: incident.BeforeMs, WallMs: incident.WallMs, Uncounted: true}
	for _, other := range incident.Candidates {
		if other != found {
			remaining.Candidates = append(remaining.Candidates, other.CloneVT())
		}
	}
	if incident.Uncounted, incident.Candidates = false, []*state.Candidate{found}; len(remaining.Candidates) > 0 {
		remaining.Id = o.Draft.AllocateID()
		o.putIncident(remaining)
	}
}

// replaceSegmentGrants raises the version of the grants from format 3, which gave none for a zone of several segments.
func (o *Observer) replaceSegmentGrants() {
	if !o.Draft.Policy().GrantsCoverZones && slices.ContainsFunc(o.Model.Switches,
		func(s grid.Switch) bool { return !s.Remote }) {
		o.Draft.UpdatePolicy(func(policy *statepb.Policy) {
			policy.GrantsCoverZones, policy.GrantVersion = true, o.Draft.Version
		})
	}
}

// mayBeSectionalizingOpen reports a grant's open of a switch whose record has format 1, which logged the position and
// no cabinet. Its grants also opened switches to sectionalize, which locates no fault.
func mayBeSectionalizingOpen(record *statepb.Switch, start switchio.Event) bool {
	return record.Cabinet == 0 && record.Sequence == 0 && record.Boot != 0 && !record.Closed &&
		start.Cause == switchio.CauseGrant
}
