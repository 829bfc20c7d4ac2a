package estimate

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// loggedAnchorRecords is Records without the StatusAnchors, which the next status replaces, and the UnloggedTime, which the next leader may lack.
type loggedAnchorRecords struct{ Records }

func (r loggedAnchorRecords) GetSwitchRecord(sw grid.SwitchIndex) SwitchRecord {
	record := r.Records.GetSwitchRecord(sw)
	record.StatusAnchorCount, record.CompleteUntil, record.Age = 0, record.CompleteUntil-record.UnloggedTime, record.Age+record.UnloggedTime
	return record
}

// ListDecisiveAnchors returns the switches around the section of segment that have StatusAnchors, if
// a verdict of the section would differ without the unlogged statuses. Otherwise it returns nil.
func (e *Estimate) ListDecisiveAnchors(segment grid.SegmentIndex) (switches []grid.SwitchIndex) {
	logged := e.memory.allocateEstimate(e.Timeline, e.settings, loggedAnchorRecords{e.records})
	if !slices.ContainsFunc(e.getMatchedSegment(segment).section, func(member *segmentState) bool {
		return e.GetVerdict(member.index) != logged.GetVerdict(member.index) || e.NeedsLineTest(member.index) != logged.NeedsLineTest(member.index)
	}) {
		return nil
	}
	for _, member := range e.ListDependentSegments([]grid.SegmentIndex{segment}) {
		for _, t := range e.getSegment(member).terminals {
			if t.StatusAnchorCount > 0 && !slices.Contains(switches, t.index) {
				switches = append(switches, t.index)
			}
		}
	}
	return switches
}
