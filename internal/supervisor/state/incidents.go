package state

import "fenmark.example/fenmark/internal/supervisor/state/statepb"

// GetIncident returns the incident under which operators see the outage of record, or 0 if it has none.
// An outage that an automatic command began is a transfer, and no incident unless a fault is then found in the segment.
// Segment.incident groups the segments of a transfer too, for planning.
func GetIncident(record *statepb.Segment) uint64 {
	if record.Origin == statepb.Origin_ORIGIN_COMMAND && record.Condition == statepb.Condition_CONDITION_NONE {
		return 0
	}
	return record.Incident
}
