package state

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// Candidate is a switch that may have cleared the fault current of a lateral incident.
type Candidate = statepb.LateralIncident_Candidate

// The states of a Candidate.
const (
	CandidateUninspected = statepb.LateralIncident_Candidate_STATE_UNINSPECTED
	CandidateBlown       = statepb.LateralIncident_Candidate_STATE_BLOWN
	CandidateOpened      = statepb.LateralIncident_Candidate_STATE_OPENED
	CandidateClosed      = statepb.LateralIncident_Candidate_STATE_CLOSED
)

// AwaitsMark reports that candidate may be open because of its incident, and has had no mark since.
func AwaitsMark(candidate *Candidate) bool {
	return candidate.State == CandidateUninspected || candidate.State == CandidateBlown
}

// FindCandidate returns the candidate of incident for sw, or nil.
func FindCandidate(incident *statepb.LateralIncident, sw grid.SwitchIndex) *Candidate {
	for _, candidate := range incident.Candidates {
		if grid.SwitchIndex(candidate.Switch) == sw {
			return candidate
		}
	}
	return nil
}

// ListLateralIncidents returns the open lateral incidents in order of id.
func (s *State) ListLateralIncidents() []*statepb.LateralIncident {
	return sortValues(s.lateralIncidents)
}

// CountCandidates returns the number of switches that are candidates of a lateral incident.
func (s *State) CountCandidates() int { return s.incidentsBySwitch.keyCount }

// ListIncidentsOfSwitch returns the lateral incidents of which sw is a candidate, in order of id.
func (s *State) ListIncidentsOfSwitch(sw grid.SwitchIndex) []*statepb.LateralIncident {
	return s.getLateralIncidents(s.incidentsBySwitch.listIDs(sw))
}

// ListIncidentsOfSegment returns the lateral incidents with a candidate that protects segment, in order of id.
func (s *State) ListIncidentsOfSegment(segment grid.SegmentIndex) []*statepb.LateralIncident {
	return s.getLateralIncidents(s.incidentsBySegment.listIDs(segment))
}

func (s *State) getLateralIncidents(ids []uint64) (incidents []*statepb.LateralIncident) {
	for _, id := range ids {
		incidents = append(incidents, s.lateralIncidents[id])
	}
	return incidents
}

func (s *State) hasCandidate(sw grid.SwitchIndex, isMatch func(*Candidate) bool) bool {
	return slices.ContainsFunc(s.incidentsBySwitch.listIDs(sw), func(id uint64) bool {
		return isMatch(FindCandidate(s.lateralIncidents[id], sw))
	})
}

// MayHaveTripped reports that sw may be open because of a lateral incident, whatever its recorded position.
func (s *State) MayHaveTripped(sw grid.SwitchIndex) bool { return s.hasCandidate(sw, AwaitsMark) }

// HasBlown reports a fuse that is known to have cleared a lateral incident, and that has had no mark since.
func (s *State) HasBlown(sw grid.SwitchIndex) bool {
	return s.hasCandidate(sw, func(candidate *Candidate) bool { return candidate.State == CandidateBlown })
}

// IsRepairedSince reports that a repair report for segment has followed the fault current of incident.
func (s *State) IsRepairedSince(segment grid.SegmentIndex, incident *statepb.LateralIncident) bool {
	return s.Segment(segment).RepairedMs >= incident.BeforeMs
}

// ListSuspectingCandidates returns the candidates that a fault in segment may have opened since its last repair report.
func (s *State) ListSuspectingCandidates(segment grid.SegmentIndex) (candidates []*Candidate) {
	for _, incident := range s.ListIncidentsOfSegment(segment) {
		for _, candidate := range incident.Candidates {
			if !s.IsRepairedSince(segment, incident) && slices.Contains(candidate.Segments, int32(segment)) {
				candidates = append(candidates, candidate)
			}
		}
	}
	return candidates
}

// FindLaterIncident returns one of segments, and a lateral incident after the incident with that id whose fault it may
// hold. laterID is 0 if there is none, if id is 0, or if one of segments still awaits its repair report for id.
func (s *State) FindLaterIncident(segments []grid.SegmentIndex, id uint64) (suspect grid.SegmentIndex, laterID uint64) {
	for _, segment := range segments {
		if id == 0 || s.Segment(segment).Incident == id {
			return grid.None, 0
		}
		for _, incident := range s.ListIncidentsOfSegment(segment) {
			switch {
			case s.IsRepairedSince(segment, incident):
			case incident.Id == id:
				return grid.None, 0
			case incident.Id > id && laterID == 0:
				suspect, laterID = segment, incident.Id
			}
		}
	}
	return suspect, laterID
}

// HasBlownItsFuse reports that the fault of a fuse for which HasBlown holds may lie in segment.
func (s *State) HasBlownItsFuse(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(s.ListSuspectingCandidates(segment), func(candidate *Candidate) bool {
		return candidate.State == CandidateBlown
	})
}

// listIndexKeys returns the distinct switches and segments of the candidates of incident.
func listIndexKeys(incident *statepb.LateralIncident) (switches, segments []int32) {
	for _, candidate := range incident.Candidates {
		switches, segments = append(switches, candidate.Switch), append(segments, candidate.Segments...)
	}
	return switches, listDistinct(segments)
}

func (s *State) putLateralIncident(incident *statepb.LateralIncident) {
	s.removeLateralIncident(incident.Id)
	switches, segments := listIndexKeys(incident)
	s.lateralIncidents[incident.Id] = incident
	s.incidentsBySwitch.addID(switches, incident.Id)
	s.incidentsBySegment.addID(segments, incident.Id)
}

func (s *State) removeLateralIncident(id uint64) {
	if incident := s.lateralIncidents[id]; incident != nil {
		switches, segments := listIndexKeys(incident)
		s.incidentsBySwitch.removeID(switches, id)
		s.incidentsBySegment.removeID(segments, id)
		delete(s.lateralIncidents, id)
	}
}

// GetLateralIncident returns the open lateral incident with that id, or nil.
func (s *State) GetLateralIncident(id uint64) *statepb.LateralIncident { return s.lateralIncidents[id] }

// PutLateralIncident stores incident, which the caller must not change afterwards.
func (d *Draft) PutLateralIncident(incident *statepb.LateralIncident) {
	d.putLateralIncident(incident)
	d.editEntry().LateralIncidents = append(d.entry.LateralIncidents, incident)
}

// ListSegmentsBehind returns the segments of candidate, and those beyond them that its open would cut off, as far as
// closed switches for which conducts holds reach.
func (s *State) ListSegmentsBehind(
	walker *topology.Walker, candidate *Candidate, conducts func(grid.SwitchIndex) bool,
) []grid.SegmentIndex {
	own := ConvertIndexes[grid.SegmentIndex](candidate.Segments)
	if len(own) == 0 { // It has no suspect, and its open may still cut off either side.
		isOtherClosed := func(sw grid.SwitchIndex) bool { return sw != grid.SwitchIndex(candidate.Switch) && s.IsClosed(sw) }
		sides := s.Model.Switches[candidate.Switch].Segments
		own = slices.DeleteFunc(sides[:], func(side grid.SegmentIndex) bool {
			return s.Model.Segments[side].Source != grid.None || walker.FindSupplyPath(isOtherClosed, side) != nil
		})
		if len(own) == len(sides) {
			return nil
		}
	}
	return walker.WalkClosed(func(sw grid.SwitchIndex) bool {
		// A tie leads to another supply.
		return sw != grid.SwitchIndex(candidate.Switch) && s.IsClosed(sw) && !s.Model.Switches[sw].NormallyOpen &&
			conducts(sw)
	}, own...).Segments
}

// IsProtectedByCandidate reports that MayHaveTripped holds for sw, and that segment is one of that candidate's.
func (s *State) IsProtectedByCandidate(segment grid.SegmentIndex, sw grid.SwitchIndex) bool {
	return s.hasCandidate(sw, func(candidate *Candidate) bool {
		return AwaitsMark(candidate) && slices.Contains(candidate.Segments, int32(segment))
	})
}

// IsBehindBlownRecloser reports that segment belongs to a candidate for which HasBlown holds, and which is not of the
// kind fuse. Its load counts as disconnected. That behind a fuse counts until a person reports the fuse open.
func (s *State) IsBehindBlownRecloser(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(s.incidentsBySegment.listIDs(segment), func(id uint64) bool {
		return slices.ContainsFunc(s.lateralIncidents[id].Candidates, func(candidate *Candidate) bool {
			return candidate.State == CandidateBlown && s.Model.Switches[candidate.Switch].Kind != grid.Fuse &&
				slices.Contains(candidate.Segments, int32(segment))
		})
	})
}
