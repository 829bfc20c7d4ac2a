package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/zone"
)

// This file revises a lateral incident by what its examination lacked: a silent controller's events, or a closed mark.

// reviseIncident removes the candidates of incident that no person has found open, and reports true, if the events now
// on record explain its passage. If that depends on further reports, it awaits those. Only this term does,
// so an election leaves the candidates listed.
func (o *Observer) reviseIncident(incident *statepb.LateralIncident) bool {
	sw := grid.SwitchIndex(incident.EntrySwitch)
	if incident.EntryCabinet == 0 || o.Draft.Switch(sw).Cabinet != incident.EntryCabinet || incident.Explained {
		return false
	}
	revision := o.NewEstimate().RevisePassage(sw, incident.EntrySequence)
	if revision.IsExplained {
		incident.Candidates = slices.DeleteFunc(incident.Candidates,
			func(candidate *state.Candidate) bool { return candidate.State != state.CandidateOpened })
	} else if inContact := slices.DeleteFunc(slices.Clone(revision.Awaited), o.Contacts.IsSilent); len(inContact) > 0 {
		o.pollSensors(inContact)
		o.revisions.Schedule(incident.Id, o.Now+inferenceInterval)
	} else if len(revision.Awaited) > 0 {
		o.revisions.Schedule(incident.Id, o.Now+5*inferenceInterval)
	}
	return revision.IsExplained
}

// resumeRevision repeats reviseIncident for the incident with id, if that is still open.
func (o *Observer) resumeRevision(id uint64) {
	if incident := o.Draft.GetLateralIncident(id).CloneVT(); incident != nil && o.reviseIncident(incident) {
		o.putIncident(incident)
	}
}

// holdsRevisablePassage reports that sw has flagged the passage of an incident with a silent controller among its
// candidates, and so must keep its events.
func (o *Observer) holdsRevisablePassage(sw grid.SwitchIndex) bool {
	if o.Draft.CountCandidates() == 0 || o.Draft.Switch(sw).ExaminedSequence == 0 {
		return false
	}
	isRevisable := func(incident *statepb.LateralIncident) bool {
		return grid.SwitchIndex(incident.EntrySwitch) == sw && incident.EntryCabinet != 0 && !incident.Explained
	}
	isFound := false
	o.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		isFound = isFound ||
			o.Model.Switches[other].Remote && slices.ContainsFunc(o.Draft.ListIncidentsOfSwitch(other), isRevisable)
		return o.Contacts.IsSilent(other) && o.Draft.IsClosed(other) && !o.Draft.Laterals.Contains(far)
	}, o.Model.Switches[sw].Segments[:]...)
	return isFound
}

// extendIncidents precedes a person's report that sw is closed. The close came earlier, so the current of a search on
// one side may have passed it, and have blown a fuse on the other.
func (o *Observer) extendIncidents(sw grid.SwitchIndex) {
	device, openMS := &o.Model.Switches[sw], o.Draft.Switch(sw).Inferred.GetLogTimeMs()
	for _, side := range device.Segments {
		if o.Draft.CountCandidates() == 0 || o.Model.Segments[side].Source != grid.None {
			continue
		}
		var incidents []*statepb.LateralIncident
		for _, joint := range zone.Find(o.Model, o.Draft.IsClosed, side).Joints {
			for _, incident := range o.Draft.ListIncidentsOfSwitch(joint) {
				if o.isStillSought(incident) && incident.BeforeMs > openMS && !slices.Contains(incidents, incident) &&
					o.Draft.LogTime(o.Now) < term.FromMS(incident.BeforeMs)+maxMarkDelay {
					incidents = append(incidents, incident)
				}
			}
		}
		for _, logged := range incidents {
			o.addCandidatesBeyond(logged.CloneVT(), sw, side)
		}
	}
}

// isStillSought reports that neither a person nor a sensor has shown which candidate has cleared incident.
func (o *Observer) isStillSought(incident *statepb.LateralIncident) bool {
	return !slices.ContainsFunc(incident.Candidates, func(candidate *state.Candidate) bool {
		suspects := o.listSuspects(incident, candidate)
		return candidate.State == state.CandidateOpened || candidate.State == state.CandidateBlown &&
			(len(suspects) < len(candidate.Segments) || slices.ContainsFunc(suspects, o.NewEstimate().IsMeasured))
	})
}

// addCandidatesBeyond gives incident the fuses that a close of sw, which is recorded open, joins to near.
func (o *Observer) addCandidatesBeyond(incident *statepb.LateralIncident, sw grid.SwitchIndex, near grid.SegmentIndex) {
	far := o.Model.Switches[sw].Across(near)
	isJoint := func(other grid.SwitchIndex) bool { return !o.Model.Switches[other].Remote && o.Draft.IsClosed(other) }
	if o.Walker.FindSupplyPath(o.Draft.IsClosed, far) != nil {
		return // The current of a fuse there has an entry of its own.
	}
	beyond, added := o.Walker.WalkClosed(isJoint, far), false
	segments, parents := slices.Clone(beyond.Segments), slices.Clone(beyond.Parents)
	for index := 1; index < len(segments); index++ {
		if fuse := parents[index]; zone.IsFuse(&o.Model.Switches[fuse]) && state.FindCandidate(incident, fuse) == nil {
			protected := o.Walker.WalkClosed(func(other grid.SwitchIndex) bool {
				return isJoint(other) && !zone.IsFuse(&o.Model.Switches[other])
			}, segments[index]).Segments
			incident.Candidates, added = append(incident.Candidates, o.buildCandidate(fuse, slices.Clone(protected))), true
		}
	}
	if added {
		incident.Explained, incident.LoadDropKw, incident.MinLoadDropKw = false, nil, 0 // That close added load.
		o.putIncident(incident)
	}
}
