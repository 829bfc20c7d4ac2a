package state

import (
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// GetIncident returns the incident under which operators see the outage of record, or 0 if it has none.
// An outage that an automatic command began is a transfer, and no incident unless a fault is then found in the segment.
// Segment.incident groups the segments of a transfer too, for planning.
func GetIncident(record *statepb.Segment) uint64 {
	if record.Origin == statepb.Origin_ORIGIN_COMMAND && record.Condition == statepb.Condition_CONDITION_NONE {
		return 0
	}
	return record.Incident
}

// GetInterruptionStartMS returns the wall time since which operators see the dead segment of record as out.
// As in the report, a shot does not end an interruption.
func GetInterruptionStartMS(record *statepb.Segment) int64 {
	return joinLastInterruption(record, GetIncident(record), GetOutageStartMS(record))
}

// SetLastInterruption stores in record an outage of incident that lasted from startMS to endMS.
func SetLastInterruption(record *statepb.Segment, incident uint64, startMS, endMS int64) {
	record.LastInterruption = &statepb.Interruption{
		Incident: incident, StartWallMs: joinLastInterruption(record, incident, startMS), EndWallMs: endMS,
	}
}

// joinLastInterruption returns the start of the last interruption of record if an outage of incident from startMS
// continues it, and otherwise startMS.
func joinLastInterruption(record *statepb.Segment, incident uint64, startMS int64) int64 {
	last := record.LastInterruption
	if incident != 0 && incident == last.GetIncident() && startMS-last.EndWallMs < report.MaxShotTime.Milliseconds() {
		return min(startMS, last.StartWallMs)
	}
	return startMS
}

// HasHeldFault reports whether the dead segment of record holds a known fault, or did until its repair.
func HasHeldFault(record *statepb.Segment) bool {
	if record.Condition == statepb.Condition_CONDITION_REPAIRED {
		return !record.RepairedWithoutFault
	}
	return record.Condition != statepb.Condition_CONDITION_NONE && record.Condition != statepb.Condition_CONDITION_DOUBTFUL
}
