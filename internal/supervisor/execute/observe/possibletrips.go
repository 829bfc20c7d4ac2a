package observe

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// getPassageReportTime returns how long the switches beyond sw have to explain fault current that passed it.
func (o *Observer) getPassageReportTime(sw grid.SwitchIndex) time.Duration {
	return min(o.Contacts.GetHeartbeatTimeout(sw), compactionDelay/2)
}

// recordPossibleTrips logs the switches that may have cleared fault current which passed sw, if no known trip explains it.
func (o *Observer) recordPossibleTrips(sw grid.SwitchIndex) {
	candidates, isIncomplete := o.NewEstimate().ListPossibleTrips(sw, o.getPassageReportTime(sw))
	if isIncomplete {
		o.passages.Schedule(sw, o.Now+inferenceInterval)
	}
	for _, candidate := range candidates {
		o.setMayHaveTripped(candidate, true)
	}
}

func (o *Observer) setMayHaveTripped(sw grid.SwitchIndex, mayHaveTripped bool) {
	if o.Draft.Switch(sw).MayHaveTripped != mayHaveTripped {
		o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.MayHaveTripped = mayHaveTripped })
	}
}

// resolvePossibleTrip precedes a person's report of the position of sw. If it was found open, the fault lies behind it.
// A report that it has been closed again resolves nothing, since it may have tripped between the close and the report.
func (o *Observer) resolvePossibleTrip(sw grid.SwitchIndex, isClosed bool) {
	wasClosed := o.Draft.IsClosed(sw)
	if !o.Draft.Switch(sw).MayHaveTripped || isClosed && !wasClosed {
		return
	}
	if o.setMayHaveTripped(sw, false); isClosed == wasClosed {
		o.carrySettledFindings(sw)
		o.putSighting(sw, &statepb.Sighting{ByPerson: true})
	}
	if isClosed {
		return
	}
	behind := o.FindInterrupted(sw)
	zone := o.Walker.WalkClosed(func(other grid.SwitchIndex) bool {
		return o.Draft.MayBeClosed(other) && !o.Model.Switches[other].IsProtective()
	}, behind[:min(1, len(behind))]...).Segments
	for _, segment := range zone {
		finding := &statepb.Finding{Verdict: statepb.Finding_VERDICT_IN_ZONE, LogTimeMs: term.RoundUpMS(o.StampLogTime())}
		o.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.Finding = finding })
	}
}
