package observe

import (
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// This file applies people's marks and repair reports to the lateral incidents.

// mark is a person's report of a position, with its wall time.
type mark struct {
	isClosed bool
	wallMS   int64
}

// minReplacementTime is less than any crew takes to replace a blown fuse. An earlier closed mark reports the close
// that blew it.
const minReplacementTime = 5 * time.Second

// applyMark changes candidate for m. explains means that an open accounts for incident.
func (o *Observer) applyMark(incident *statepb.LateralIncident, candidate *state.Candidate, m mark, explains bool) {
	isExplainedByOther := incident.Explained && candidate.State == state.CandidateUninspected
	isTooEarly := m.wallMS < incident.WallMs+minReplacementTime.Milliseconds() && !isExplainedByOther
	switch {
	case m.isClosed && isTooEarly, candidate.State == state.CandidateOpened:
	case m.isClosed && candidate.State == state.CandidateClosed:
	case m.isClosed && candidate.State == state.CandidateUninspected:
		// The fuse may be intact, or have been replaced, or be about to be.
		o.recordDisconnectedSuspects(incident, candidate)
		candidate.State, candidate.ClosedWallMs = state.CandidateClosed, m.wallMS
	default:
		if explains && candidate.State != state.CandidateBlown {
			o.recordBlownFuse(incident, candidate)
		}
		// A finding outlasts the incident, and forbids every close.
		candidate.State = state.CandidateOpened
		remote := o.listRemoteSuspects(incident, candidate)
		for _, segment := range o.listSuspects(incident, candidate) {
			if !o.NewEstimate().IsSensedLive(segment) && !slices.Contains(remote, segment) {
				o.markInZone(segment)
			}
		}
	}
}

// listRemoteSuspects returns the dead suspects of candidate that a controller separates from its switch. That
// controller was silent, and its late report may clear them, so the incident itself keeps their restriction.
func (o *Observer) listRemoteSuspects(
	incident *statepb.LateralIncident, candidate *state.Candidate,
) []grid.SegmentIndex {
	suspects := o.listSuspects(incident, candidate)
	isManual := func(sw grid.SwitchIndex) bool { return !o.Model.Switches[sw].Remote }
	own := o.Walker.WalkClosed(isManual, o.Model.Switches[candidate.Switch].Segments[:]...).Segments
	return slices.DeleteFunc(suspects, func(segment grid.SegmentIndex) bool {
		return slices.Contains(own, segment) || !o.Draft.IsDead(segment)
	})
}

// awaitsLateReport reports a candidate that was found open, and that has remote suspects.
func (o *Observer) awaitsLateReport(incident *statepb.LateralIncident, candidate *state.Candidate) bool {
	return candidate.State == state.CandidateOpened && len(o.listRemoteSuspects(incident, candidate)) > 0
}

// findLikeliestIncident returns the one of incidents that candidate sw accounts for, or nil.
// That is one which it already explains, or else the unexplained one whose drop in load it matches best.
func findLikeliestIncident(incidents []*statepb.LateralIncident,
	sw grid.SwitchIndex) (likeliest *statepb.LateralIncident) {
	for _, incident := range incidents {
		switch candidate := state.FindCandidate(incident, sw); {
		case incident.Explained && (candidate.State == state.CandidateBlown || candidate.State == state.CandidateOpened):
			return incident
		case incident.Explained:
		case likeliest == nil ||
			getLoadMismatch(incident, candidate) < getLoadMismatch(likeliest, state.FindCandidate(likeliest, sw)):
			likeliest = incident
		}
	}
	return likeliest
}

// recordCandidateMark precedes a person's report of the position of sw.
func (o *Observer) recordCandidateMark(sw grid.SwitchIndex, isClosed bool) {
	incidents := o.Draft.ListIncidentsOfSwitch(sw)
	likeliest := findLikeliestIncident(incidents, sw)
	for _, logged := range incidents {
		incident := logged.CloneVT()
		o.applyMark(incident, state.FindCandidate(incident, sw), mark{isClosed, o.Draft.WallMS()}, logged == likeliest)
		o.putIncident(incident)
	}
}

// RepairFinding is what a repair report says about a fault.
type RepairFinding = fenmarkv1.ReportRepairRequest_Finding

const (
	foundFault   = fenmarkv1.ReportRepairRequest_FINDING_FOUND
	foundNothing = fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND
)

// RepairOutcome is what a repair report says about the work.
type RepairOutcome struct {
	// Finding applies to the first segment of the report.
	Finding RepairFinding
	// IsLate means that the report gives an earlier time for the repair.
	IsLate bool
}

// RecordLateralRepair follows the repair report of segments.
func (o *Observer) RecordLateralRepair(segments []grid.SegmentIndex, outcome RepairOutcome) {
	o.changed = append(o.changed, segments...)
	incidents := o.listRepairedIncidents(segments, 0)
	fuse, explained := o.findReportedFuse(incidents, segments[0], outcome)
	for _, logged := range incidents {
		incident := logged.CloneVT()
		isPatrolled := func(candidate *state.Candidate) bool {
			return !slices.ContainsFunc(candidate.Segments,
				func(s int32) bool { return !slices.Contains(segments, grid.SegmentIndex(s)) })
		}
		switch isUnpatrolled := func(candidate *state.Candidate) bool { return !isPatrolled(candidate) }; {
		case logged == explained:
			o.recordFoundFuse(incident, state.FindCandidate(incident, fuse))
		case outcome.Finding == foundNothing && len(incident.Candidates) > 1 &&
			!slices.ContainsFunc(incident.Candidates, isUnpatrolled):
			// The crew has passed every fuse, and marks each one that it finds open.
			incident.Candidates = slices.DeleteFunc(incident.Candidates, o.isUninspectedFuse)
		}
		if explained != nil && logged != explained && !incident.Explained {
			// One open of the fuse has cleared one passage, so no further report may end this search by it.
			incident.Candidates = slices.DeleteFunc(incident.Candidates, func(candidate *state.Candidate) bool {
				return grid.SwitchIndex(candidate.Switch) == fuse && candidate.State == state.CandidateOpened &&
					len(o.listSuspects(incident, candidate)) == 0 && slices.ContainsFunc(logged.Candidates, o.isUninspectedFuse)
			})
		}
		o.putIncident(incident)
	}
}

// listRepairedIncidents returns the incidents of segments that precede their last repair report, or one at reportMS.
func (o *Observer) listRepairedIncidents(
	segments []grid.SegmentIndex, reportMS uint64,
) (incidents []*statepb.LateralIncident) {
	for _, segment := range segments {
		for _, incident := range o.Draft.ListIncidentsOfSegment(segment) {
			isRepaired := o.Draft.IsRepairedSince(segment, incident) || reportMS >= incident.BeforeMs
			if isRepaired && !slices.Contains(incidents, incident) {
				incidents = append(incidents, incident)
			}
		}
	}
	return incidents
}

// ListReleasedByRepair returns the segments whose holds a repair report of segments at the log time reportMS ends.
// It changes nothing, and must precede the report's records.
func (o *Observer) ListReleasedByRepair(
	segments []grid.SegmentIndex, outcome RepairOutcome, reportMS uint64,
) []grid.SegmentIndex {
	fuse, explained := o.findReportedFuse(o.listRepairedIncidents(segments, reportMS), segments[0], outcome)
	if explained == nil {
		return nil
	}
	// A found fault began the outage. With none, a crew may have pulled the fuse, and its closed mark may be early.
	found := state.FindCandidate(explained, fuse)
	if found.State == state.CandidateUninspected || found.State == state.CandidateClosed ||
		outcome.Finding != foundFault {
		return nil
	}
	return slices.DeleteFunc(o.listSegmentsBehind(found), func(segment grid.SegmentIndex) bool {
		return !o.Draft.Laterals.Contains(segment) || !o.Draft.Segment(segment).Held
	})
}

func (o *Observer) isUninspectedFuse(candidate *state.Candidate) bool {
	return candidate.State == state.CandidateUninspected && !o.Model.Switches[candidate.Switch].Remote
}

// findReportedFuse returns the fuse of segment and the one of incidents that a report shows it to have cleared, or nil.
func (o *Observer) findReportedFuse(
	incidents []*statepb.LateralIncident, segment grid.SegmentIndex, outcome RepairOutcome,
) (grid.SwitchIndex, *statepb.LateralIncident) {
	for _, incident := range incidents {
		for _, candidate := range incident.Candidates {
			if sw := grid.SwitchIndex(candidate.Switch); slices.Contains(candidate.Segments, int32(segment)) &&
				!o.Model.Switches[sw].Remote &&
				o.showsClearing(incident, candidate, outcome) {
				return sw, findLikeliestIncident(slices.DeleteFunc(slices.Clone(incidents),
					func(other *statepb.LateralIncident) bool {
						own := state.FindCandidate(other, sw)
						return own == nil || !o.showsClearing(other, own, outcome)
					}), sw)
			}
		}
	}
	return grid.None, nil
}

// showsClearing reports whether outcome, behind the fuse of candidate, shows that it has cleared incident. A fault that
// begins on a dead lateral causes no passage, so one that is repaired in a dead zone shows nothing about a fuse in
// doubt.
func (o *Observer) showsClearing(
	incident *statepb.LateralIncident, candidate *state.Candidate, outcome RepairOutcome,
) bool {
	switch finding := outcome.Finding; candidate.State {
	case state.CandidateOpened:
		return finding == foundFault || finding == foundNothing
	case state.CandidateBlown:
		return finding == foundFault
	default:
		wasLive := func(side grid.SegmentIndex) bool {
			record := o.Draft.Segment(side)
			return !record.Dead && (!outcome.IsLate || record.DeadSinceWallMs < incident.WallMs)
		}
		return finding == foundFault && slices.ContainsFunc(o.Model.Switches[candidate.Switch].Segments[:], wasLive)
	}
}

// recordFoundFuse releases the other candidates of incident. Unless found has been seen open, it
// may have failed to clear the current, so the candidates on its supply side still await their marks.
func (o *Observer) recordFoundFuse(incident *statepb.LateralIncident, found *state.Candidate) {
	isReleased := func(other *state.Candidate) bool {
		if o.awaitsLateReport(incident, other) {
			return false
		}
		behind := o.Draft.ListSegmentsBehind(o.Walker, other, func(grid.SwitchIndex) bool { return true })
		return other != found && (found.State == state.CandidateOpened || !state.AwaitsMark(other) ||
			!slices.Contains(behind, grid.SegmentIndex(found.Segments[0])))
	}
	o.splitUncountedIncident(incident, found)
	switch found.State {
	case state.CandidateUninspected:
		o.recordBlownFuse(incident, found)
	case state.CandidateClosed:
		for _, segment := range o.listSegmentsBehind(found) {
			if !o.NewEstimate().IsMeasured(segment) {
				o.addColdLoad(segment, o.Settings.ColdLoad.GetFactor(o.Settings.ColdLoad.Ramp), 0, true)
				o.Draft.AddOutageCorrection(statepb.OutageCorrection{
					Segment: int32(
						segment,
					),
					Incident:    incident.Id,
					StartWallMs: incident.WallMs,
					EndWallMs:   found.ClosedWallMs,
				})
			}
		}
	default:
	}
	o.openRemainingIncident(incident, found, isReleased)
	incident.Candidates, incident.Explained = slices.DeleteFunc(incident.Candidates, isReleased), true
}

// maxDropFactor bounds a lateral's share of the measured current over its share of the nominal load. A lateral on one
// phase has three times its share, and cold load adds to that.
const maxDropFactor = 4

// openRemainingIncident continues the search among the released candidates of incident, if found cannot account for
// its drop in load. An indicator latches one passage for fuses that blow together.
func (o *Observer) openRemainingIncident(
	incident *statepb.LateralIncident, found *state.Candidate, isReleased func(*state.Candidate) bool,
) {
	remaining := &statepb.LateralIncident{
		BeforeMs: incident.BeforeMs, WallMs: incident.WallMs, LoadDropKw: new(incident.GetLoadDropKw() - found.Kw),
		MinLoadDropKw: incident.MinLoadDropKw - maxDropFactor*found.Kw,
	}
	for _, other := range incident.Candidates {
		if isReleased(other) && other.State == state.CandidateUninspected {
			remaining.Candidates = append(remaining.Candidates, other.CloneVT())
		}
	}
	if slices.ContainsFunc(remaining.Candidates, func(other *state.Candidate) bool {
		return other.Kw > 0 && other.Kw < maxDropFactor*remaining.MinLoadDropKw
	}) {
		remaining.Id = o.Draft.AllocateID()
		rankCandidates(remaining)
		o.putIncident(remaining)
	}
}
