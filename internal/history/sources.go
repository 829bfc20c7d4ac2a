package history

import (
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// compareSource adds the loss or the return of the source whose own segment record is, and that of its own load.
func (d *derivation) compareSource(previous, record *statepb.Segment) {
	isLost := state.HoldsLostSource(record)
	if isLost == state.HoldsLostSource(previous) {
		return
	}
	index, loss := grid.SegmentIndex(record.Index), record.SourceLoss
	source := &d.model.Sources[d.model.Segments[index].Source]
	at := location{incident: loss.Incident, element: source.ID}
	firstIndex, duration := len(d.events), formatSeconds(d.entry.WallMs-loss.ReturnAgeMs-loss.SinceWallMs)
	if isLost {
		d.addEvent(fenmarkv1.Event_KIND_SOURCE_LOST, at, "source %s was lost", source.ID).DeadSinceUnixMs = loss.SinceWallMs
	} else {
		d.addEvent(fenmarkv1.Event_KIND_SOURCE_RETURNED, at, "source %s returned after %s", source.ID,
			duration).DeadSinceUnixMs = loss.SinceWallMs
	}
	if hasOwnLoad(d.model, index) {
		if d.incidents[index] = loss.Incident; isLost {
			d.compareSupply(describeOwnOutage(previous), describeOwnOutage(record))
		} else {
			d.addOutageEnd(fenmarkv1.Event_KIND_SUPPLY_RESTORED, describeOwnOutage(previous), restoredPrefix+duration)
		}
	}
	if loss.ReturnAgeMs != 0 {
		for _, event := range d.events[firstIndex:] {
			event.RestoredUnixMs = d.entry.WallMs - loss.ReturnAgeMs
		}
	}
}

func hasOwnLoad(model *grid.Model, segment grid.SegmentIndex) bool {
	return model.Segments[segment].Customers > 0 || model.Segments[segment].KW > 0
}

// describeOwnOutage returns the record of a source's own segment as that of any other, which is dead during a loss.
func describeOwnOutage(record *statepb.Segment) *statepb.Segment {
	return &statepb.Segment{
		Index: record.Index, Dead: state.HoldsLostSource(record), Incident: record.SourceLoss.GetIncident(),
		DeadSinceWallMs: record.SourceLoss.GetSinceWallMs(),
	}
}

// listDeadRecords returns the records of the dead segments, and of the lost sources' own segments that have load.
func listDeadRecords(current *state.State) (records []*statepb.Segment) {
	for _, segment := range current.DeadSegments() {
		records = append(records, current.Segment(segment))
	}
	for _, source := range current.ListLostSources() {
		if segment := current.Model.Sources[source].Segment; hasOwnLoad(current.Model, segment) {
			records = append(records, describeOwnOutage(current.Segment(segment)))
		}
	}
	return records
}
