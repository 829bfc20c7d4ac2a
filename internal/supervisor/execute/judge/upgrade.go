package judge

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/zone"
)

// convertFindings gives each outage and each finding of the formats up to 4 a restriction.
func (j *Judge) convertFindings() {
	j.Draft.UpdatePolicy(func(policy *statepb.Policy) { policy.HasRestrictions = true })
	for sw := range grid.SwitchIndex(len(j.Model.Switches)) {
		record := j.Draft.Switch(sw)
		wasClosed := slices.ContainsFunc(
			j.Draft.Observation(sw).Events,
			func(e switchio.Event) bool { return e.Closed },
		)
		if !record.Closed &&
			(wasClosed || record.Tripped || record.Inferred != nil || !j.Model.Switches[sw].NormallyOpen) {
			j.recordPossibleClose(sw)
		}
	}
	for segment := range grid.SegmentIndex(len(j.Model.Segments)) {
		j.convertFinding(segment)
	}
	j.suspectUnloggedZones()
}

// suspectUnloggedZones is for format 1, which has no events, and logged no fault that was located to a zone of several
// segments. Each dead zone of that kind may hold one if it is isolated, or if no logged fault explains its incident.
func (j *Judge) suspectUnloggedZones() {
	dead, isExplained := j.Draft.DeadSegments(), map[uint64]bool{}
	for _, segment := range dead {
		if j.Draft.HoldsKnownFault(segment) {
			isExplained[j.Draft.Segment(segment).Incident] = true
		}
	}
	hasRecord := func(t zone.Terminal) bool { return j.Draft.Switch(t.Switch).Cabinet != 0 }
	isClosed := func(t zone.Terminal) bool { return j.Draft.IsClosed(t.Switch) }
	for _, segment := range dead {
		record, z := j.Draft.Segment(segment), zone.Find(j.Model, j.Draft.IsClosed, segment)
		if len(z.Segments) > 1 && record.Condition == statepb.Condition_CONDITION_NONE &&
			!slices.ContainsFunc(z.Boundary, hasRecord) && !slices.ContainsFunc(z.Segments, j.Draft.HoldsKnownFault) &&
			(!slices.ContainsFunc(z.Boundary, isClosed) || !isExplained[record.Incident]) {
			j.imposeSince(segment, inZone, record.RepairedMs+1)
		}
	}
}

func (j *Judge) convertFinding(segment grid.SegmentIndex) {
	logged := *j.Draft.Segment(segment)
	finding := logged.Finding
	if finding == nil && logged.OutageCount == 0 && !logged.Dead {
		return
	}
	j.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
		record.Finding, record.UntestedSupplyCount = nil, finding.GetSupplyCount()
		if record.SettledOutage = finding.GetLastOutage(); !record.Dead && finding == nil {
			record.SettledOutage = record.OutageCount
		}
		record.ProvedMs = finding.GetLogTimeMs()
	})
	if verdict := statepb.Restriction_Verdict(finding.GetVerdict()); verdict != cleared {
		if verdict == pending {
			verdict = inZone // The dropped events may have been the ones that locate it.
		}
		j.imposeSince(segment, verdict, finding.LogTimeMs)
	}
	if logged.Dead && (finding == nil || finding.FirstOutage != 0 || len(j.listRecorded(segment)) > 0) {
		j.NoteOutage(segment)
	}
	if j.Draft.HoldsKnownFault(segment) && finding == nil && !logged.Unpatrolled && !j.Draft.HasBlownItsFuse(segment) &&
		len(j.Draft.FailedTestsOf(segment)) == 0 {
		j.imposeSince(segment, faulted, logged.RepairedMs+1)
	}
}

func (j *Judge) listRecorded(segment grid.SegmentIndex) []grid.SwitchIndex {
	return slices.DeleteFunc(slices.Clone(j.Model.Segments[segment].Switches), func(sw grid.SwitchIndex) bool {
		return !state.HasReported(j.Draft.Switch(sw))
	})
}
