package history

import (
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// maxClockStep is how far the wall time of the log may go back, at a change of
// leader, without hiding an interruption from a report.
const maxClockStep = time.Hour

// BuildReport returns the report of the interruptions that began in a period, and
// the gaps in which one of them may have ended.
func (r *Recorder) BuildReport(from, to time.Time) (*report.Report, []*fenmarkv1.HistoryGap, error) {
	input := report.Input{Origin: from, Duration: to.Sub(from)}
	addInterruption := func(event *fenmarkv1.Event, isOpen bool) {
		input.Interruptions = append(input.Interruptions, report.Interruption{
			Incident: event.Incident, Feeder: event.Feeder, Segment: event.Element, Customers: int(event.Customers), KW: event.Kw,
			Start: time.UnixMilli(event.DeadSinceUnixMs).Sub(from), End: time.UnixMilli(event.UnixMs).Sub(from),
			IsOpen: isOpen, HeldFault: event.HeldFault,
		})
	}
	var version uint64
	r.ReadState(func(current *state.State) {
		model := current.Model
		version, input.Network, input.CustomerCount = current.Version, model.Name, report.CountCustomers(model)
		for _, index := range current.DeadSegments() {
			record, segment := current.Segment(index), &model.Segments[index]
			addInterruption(&fenmarkv1.Event{
				Incident: record.Incident, Feeder: supervisor.GetFeederID(model, segment.Feeder), Element: model.SegmentID(index),
				Customers: int32(segment.Customers), Kw: segment.KW, DeadSinceUnixMs: record.DeadSinceWallMs, HeldFault: hasHeldFault(record),
			}, true)
		}
	})
	// The stored events must reach the state that the open interruptions came from.
	for deadline := time.Now().Add(10 * writeInterval); r.Store.GetLastVersion() < version && time.Now().Before(deadline); {
		time.Sleep(writeInterval / 10)
	}
	gaps := r.Store.ListGaps()
	if last := r.Store.GetLastVersion(); last < version {
		gaps = append(gaps, &fenmarkv1.HistoryGap{FirstVersion: last + 1, LastVersion: version, ToUnixMs: time.Now().UnixMilli()})
	}
	gaps = slices.DeleteFunc(gaps, func(gap *fenmarkv1.HistoryGap) bool { return gap.ToUnixMs < from.UnixMilli() })
	input.IsIncomplete = len(gaps) > 0
	err := r.Store.ScanBackward("", version+1, func(event *fenmarkv1.Event) bool {
		if event.Kind == fenmarkv1.Event_KIND_SUPPLY_RESTORED {
			addInterruption(event, false)
		}
		return event.UnixMs > from.Add(-maxClockStep).UnixMilli()
	})
	return report.Build(input), gaps, err
}
