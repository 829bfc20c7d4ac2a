package state

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/memory"
)

// segmentLog adds segment records to an entry. One step sets a segment's supply, origin, start and restriction in turn,
// and every replica decodes and applies each record, so a record replaces the entry's earlier one where it can.
type segmentLog struct {
	// recordIndexes holds, by segment, the index of its last record in Entry.Segments. It is stale if that element
	// belongs to another segment.
	recordIndexes []int32
	// spare is a replaced record, or nil.
	spare *statepb.Segment
}

func newSegmentLog(model *grid.Model, tables *memory.Recycler) segmentLog {
	return segmentLog{recordIndexes: memory.MakeSlice[int32](tables, len(model.Segments))}
}

// copyRecord returns a copy of record for addRecord.
func (l *segmentLog) copyRecord(record *statepb.Segment) *statepb.Segment {
	copied := l.spare
	if l.spare = nil; copied == nil {
		return new(*record)
	}
	*copied = *record
	return copied
}

func (l *segmentLog) addRecord(entry *statepb.Entry, record *statepb.Segment) {
	index := &l.recordIndexes[record.Index]
	if int(*index) < len(entry.Segments) && canReplaceRecord(entry.Segments[*index], record) {
		l.spare, entry.Segments[*index] = entry.Segments[*index], record
		return
	}
	*index, entry.Segments = int32(len(entry.Segments)), append(entry.Segments, record)
}

// canReplaceRecord reports that the history needs no record between the one before earlier, and later. It lists each
// change of the supply, the condition and the hold, and files the last two under the incident of their record.
func canReplaceRecord(earlier, later *statepb.Segment) bool {
	return earlier.Index == later.Index && earlier.Dead == later.Dead && earlier.Condition == later.Condition &&
		earlier.Held == later.Held && earlier.SourceLoss == later.SourceLoss &&
		(GetIncident(earlier) == GetIncident(later) || later.Condition == statepb.Condition_CONDITION_NONE &&
			!later.Held)
}
