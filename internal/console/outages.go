package console

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// restorationTime is how long automation has, from an outage or a new plan for it, before it needs a person.
const restorationTime = 10 * time.Second

// explanationTimeout is how long the report of a trip may follow that of the outage which it explains.
const explanationTimeout = 3 * time.Second

// outageRow is the dead segments of one alarm. They share a feeder.
type outageRow struct {
	// fault is nil for healthy segments, which share reason.
	fault  []grid.SegmentIndex
	reason advice.Reason
	// segments holds the fault's, and then those that only wait for its repair.
	segments []grid.SegmentIndex
}

// surveyOutages counts each dead segment in exactly one alarm, and adds the alarms up to every other count.
// It lists no alarm for segments that a reclose may yet supply, since most such faults are temporary.
func (s feederSurveyor) surveyOutages() {
	for _, row := range s.groupDeadSegments() {
		first := row.segments[0]
		alarm := &fenmarkv1.Alarm{Segment: s.model.SegmentID(first), Incident: state.GetIncident(s.current.Segment(first)),
			SinceUnixMs: state.GetInterruptionStartMS(s.current.Segment(first))}
		for _, segment := range row.segments {
			alarm.Customers += int32(s.model.Segments[segment].Customers)
			s.kwOut += s.model.Segments[segment].KW
			if s.isUnobserved(segment) {
				s.inferredCustomerCount += int32(s.model.Segments[segment].Customers)
			}
		}
		startMS := max(alarm.SinceUnixMs, s.advisor.FindRestoringPlan(first).GetCreatedWallMs())
		recentUntil := time.UnixMilli(startMS).Add(restorationTime)
		isRecent := s.wallTime.Before(recentUntil)
		if isRecent {
			s.expireBy(recentUntil)
		}
		if row.fault != nil {
			s.describeFault(alarm, row, isRecent)
			s.summary.FaultCount++
		} else if s.awaitsExplanation(row) {
			row.reason = advice.Reason{Cause: advice.CauseLocating, Detail: "reports of its cause are awaited"}
			s.describeOutage(alarm, row, true)
		} else {
			s.describeOutage(alarm, row, isRecent)
		}
		isDisconnected := func(segment grid.SegmentIndex) bool { return !s.advisor.HasUnsensedSupply(segment) }
		if joined := slices.DeleteFunc(slices.Clone(row.segments), isDisconnected); len(joined) > 0 {
			alarm.Text += ". Joined to a source, and may be LIVE: " + s.advisor.NameSegments(joined)
		}
		if alarm.Kind == "approval" {
			s.awaitedPlanIDs = append(s.awaitedPlanIDs, alarm.NextAction.Id)
		}
		if alarm.Cause != advice.CauseReclosing {
			s.addAlarm(alarm)
		}
		s.summary.CustomersOut += alarm.Customers
	}
	for _, segment := range s.deadSegments {
		if incident := state.GetIncident(s.current.Segment(segment)); incident != 0 &&
			!slices.Contains(s.incidents, incident) {
			s.incidents = append(s.incidents, incident)
		}
	}
	s.summary.IncidentCount = int32(len(s.incidents))
}

// awaitsExplanation reports that the outage of each segment of row is unexplained, and under explanationTimeout old.
func (s feederSurveyor) awaitsExplanation(row *outageRow) bool {
	for _, segment := range row.segments {
		record := s.current.Segment(segment)
		awaitedUntil := time.UnixMilli(record.DeadSinceWallMs).Add(explanationTimeout)
		if record.Held || !s.current.IsOutageUnexplained(segment) || row.reason.Cause != advice.CauseUnproved ||
			!s.wallTime.Before(awaitedUntil) {
			return false
		}
		s.expireBy(awaitedUntil)
	}
	return true
}

// isUnobserved reports that every controller which senses the voltage of segment is silent.
func (s feederSurveyor) isUnobserved(segment grid.SegmentIndex) bool {
	return !s.advisor.IsObserved(segment, func(sw grid.SwitchIndex) bool { return !s.links.isSilent(sw) })
}

// groupDeadSegments gives each fault its own row. Healthy segments that only a repair can
// restore join the row of a fault on their feeder, and the others are grouped by their reason.
func (s feederSurveyor) groupDeadSegments() (rows []*outageRow) {
	faultRows := map[grid.SegmentIndex]*outageRow{}
	for _, fault := range s.advisor.ListFaults(s.feeder) {
		rows = append(rows, &outageRow{fault: fault, segments: slices.Clone(fault)})
		for _, segment := range fault {
			faultRows[segment] = rows[len(rows)-1]
		}
	}
	type rowKey struct {
		incident uint64
		detail   string
	}
	healthyRows := map[rowKey]*outageRow{}
	for _, segment := range s.deadSegments {
		if faultRows[segment] != nil {
			continue
		}
		reason := s.explainSegment(segment)
		key := rowKey{s.current.Segment(segment).Incident, reason.Detail}
		row := healthyRows[key]
		index := slices.IndexFunc(reason.Faults, func(faulted grid.SegmentIndex) bool {
			return s.model.Segments[faulted].Feeder == s.feeder
		})
		if index >= 0 && (reason.Cause == plan.CauseNoPath || reason.HasNoOtherSupply) {
			row = faultRows[reason.Faults[index]]
		} else if row == nil {
			row = &outageRow{reason: reason}
			healthyRows[key], rows = row, append(rows, row)
		}
		row.segments = append(row.segments, segment)
	}
	return rows
}

func (s feederSurveyor) describeFault(alarm *fenmarkv1.Alarm, row *outageRow, isRecent bool) {
	alarm.Id, alarm.Priority, alarm.Kind, alarm.Cause = "fault/"+alarm.Segment, medium, "repair", advice.CauseFaulted
	alarm.TrunkFault = slices.ContainsFunc(row.fault, func(segment grid.SegmentIndex) bool {
		return !s.current.Laterals.Contains(segment)
	})
	alarm.Text, alarm.NextAction = "Fault in ", s.advisor.AdviseRepair(row.fault...)
	if s.current.Segment(row.fault[0]).Condition == statepb.Condition_CONDITION_DOUBTFUL || s.mayLieElsewhere(row.fault) {
		alarm.Text = "Possible fault in "
	}
	if len(row.fault) > 1 {
		alarm.Text += "one of "
	}
	if alarm.Text += s.advisor.NameSegments(row.fault); len(row.segments) > len(row.fault) {
		alarm.Text += ", which also cuts off " + s.advisor.NameSegments(row.segments[len(row.fault):])
	}
	if reported := s.advisor.ListReported(row.fault); len(reported) > 0 {
		alarm.Text += fmt.Sprintf(". Reported repaired: %s. Still to report: %s", s.advisor.NameSegments(reported), s.advisor.NameSegments(row.fault))
	}
	isolation := s.advisor.ExplainIsolation(row.fault)
	if isolation == nil {
		return
	}
	if isolation.Cause == advice.CausePossibleTrip {
		alarm.Kind, alarm.Text, alarm.NextAction = isolation.Cause, alarm.Text+". "+isolation.Detail, isolation.NextAction
		return
	}
	if isRecent && isolation.Cause == advice.CauseRestoring {
		alarm.Priority, alarm.Kind = low, "restoring"
	} else {
		alarm.Priority, alarm.Kind = high, "not_isolated"
	}
	alarm.Text, alarm.NextAction = alarm.Text+". Not isolated: "+isolation.Detail, isolation.NextAction
}

// mayLieElsewhere reports that fault may be only part of a suspect zone: no line test has failed on it alone, and an
// open switch separates it from another suspect on the trunk with the same incident, or from one that has been reported
// repaired and restored.
func (s feederSurveyor) mayLieElsewhere(fault []grid.SegmentIndex) bool {
	if slices.ContainsFunc(fault, func(segment grid.SegmentIndex) bool {
		return s.current.Segment(segment).Condition == statepb.Condition_CONDITION_FAULTED ||
			s.current.Laterals.Contains(segment)
	}) {
		return false
	}
	reported := s.advisor.ListReported(fault)
	own := s.current.Segment(fault[0])
	return slices.ContainsFunc(s.model.Feeders[s.feeder].Segments, func(other grid.SegmentIndex) bool {
		record := s.current.Segment(other)
		isSuspect := record.Dead && state.HasHeldFault(record) && record.Incident == own.Incident
		isRestored := !record.Dead && record.RepairedMs != 0 && record.RepairedMs >= own.DeadBeforeMs &&
			record.PreviousIncident == own.Incident
		return (isSuspect || isRestored) &&
			!s.current.Laterals.Contains(other) && !slices.Contains(fault, other) && !slices.Contains(reported, other)
	})
}

func (s feederSurveyor) describeOutage(alarm *fenmarkv1.Alarm, row *outageRow, isRecent bool) {
	reason := row.reason
	alarm.Id, alarm.Cause = "outage/"+alarm.Segment, reason.Cause
	alarm.Text = fmt.Sprintf("No supply in %s: %s", s.advisor.NameSegments(row.segments),
		cmp.Or(reason.Detail, reason.LostSupply, "the cause is not yet known"))
	if slices.ContainsFunc(row.segments, s.isUnobserved) {
		alarm.Text += ". That is the last known state: no controller reports the voltage"
	}
	alarm.NextAction = cmp.Or(reason.NextAction, advice.Advise("Wait a few seconds."))
	if reason.NextAction == nil && !isRecent {
		alarm.NextAction = advice.Advise("Open its feeder, or run `fenmark outages`, for the leader's cause.")
	}
	switch cause := reason.Cause; {
	case cause == advice.CauseApproval:
		alarm.Priority, alarm.Kind = high, "approval"
	case cause == advice.CauseSourceLost: // The source has its own alarm.
		alarm.Priority, alarm.Kind = medium, "unrestored"
	case cause == advice.CauseTagged:
		alarm.Priority, alarm.Kind = low, "tagged"
	case s.current.Segment(row.segments[0]).Held:
		alarm.Priority, alarm.Kind = medium, "held"
	case cause == plan.CauseNoPath && len(reason.Faults) > 0: // It waits for a repair on another feeder.
		alarm.Priority, alarm.Kind = medium, "unrestored"
	case isRecent && (cause == "" || cause == advice.CauseLocating || cause == advice.CauseRestoring):
		alarm.Priority, alarm.Kind = low, "restoring"
	default:
		alarm.Priority, alarm.Kind = high, "unrestored"
	}
}
