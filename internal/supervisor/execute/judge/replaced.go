package judge

import (
	"slices"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// A silent controller can report after the cabinets around it have restarted, as when their batteries have run out. Its
// counts then need those of the earlier cabinets.

// RecordReplacement precedes the start of a new record for sw.
func (j *Judge) RecordReplacement(sw grid.SwitchIndex) {
	j.RecordUnseenClose(sw)
	j.NoteChange(sw)
	for _, segment := range j.readers.Get(sw) {
		j.watches.GetPointer(segment).hasEmptyRecords = j.watches.Get(segment).hasEmptyRecords ||
			j.Links.Link(sw).Status.Sequence == 0
	}
	if logged := j.Draft.Observation(sw); j.IsInput(sw) && len(logged.Events) > 1 {
		kept := timeline.Observation{Events: logged.Events, CompleteUntil: getCompleteUntil(j.termView, sw)}
		replaced := &statepb.ReplacedRecord{
			Cabinet: j.Draft.Switch(sw).Cabinet, Observation: state.EncodeObservation(sw, &kept, true),
			ReplacedMs: term.RoundUpMS(j.StampLogTime()),
		}
		j.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Replaced = replaced })
	}
}

// releaseReplacedRecord drops the replaced record of sw, once no verdict can change by it.
func (j *Judge) releaseReplacedRecord(sw grid.SwitchIndex) {
	if j.Draft.Switch(sw).Replaced != nil && !j.IsInput(sw) {
		j.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Replaced = nil })
	}
}

// getReplacedReport returns the counters of the previous cabinet of sw, if that outlasted the log time raisedMS, or
// nil.
// Its clock is gone, so a switch that has sensed the same loss dates them.
func (r reader) getReplacedReport(sw grid.SwitchIndex, raisedMS uint64) *evidence.Report {
	replaced := r.Draft.Switch(sw).Replaced
	if replaced == nil || replaced.ReplacedMs < raisedMS {
		return nil
	}
	report := r.countEvents(replaced.Cabinet, state.DecodeEvents(nil, replaced.Observation))
	report.SampledAt = term.FromMS(replaced.Observation.CompleteUntilMs)
	report.SampledAfter, report.ReceivedAt = state.Never, r.ToLocalTime(replaced.ReplacedMs)
	window := switchio.GetGroupWindow(r.Settings.SenseTime)
	for index, segment := range r.Model.Switches[sw].Segments {
		own := &report.Sides[index]
		for _, s := range r.listSides(segment) {
			lossIndex := len(s.Losses) - 1 - int(int32(s.LossCount-own.LossCount))
			if len(own.Losses) == 1 || s.sw == sw || r.isSource(segment) || lossIndex < 1 ||
				lossIndex >= len(s.Losses) {
				continue
			}
			after, before := boundReading(r.termView, s.sw, s.Losses[lossIndex].LostAt)
			age := report.SampledAt - own.Losses[len(own.Losses)-1].LostAt
			report.SampledAfter = max(report.SampledAfter, after-window+telemetry.Shorten(age))
			report.ReceivedAt = min(report.ReceivedAt, before+window+telemetry.Lengthen(age))
		}
	}
	report.SampledAfter = min(report.SampledAfter, report.ReceivedAt)
	return report
}

// continuesReplacedRecord reports that the record of sw begins with the last event of its replaced one, and has no other.
func (r reader) continuesReplacedRecord(sw grid.SwitchIndex) bool {
	record, events := r.Draft.Switch(sw), r.Draft.Observation(sw).Events
	if record.Replaced.Cabinet != record.Cabinet || len(events) != 1 {
		return false
	}
	replaced := state.DecodeEvents(nil, record.Replaced.Observation)
	return replaced[len(replaced)-1].Sequence == events[0].Sequence
}

// hasEndedRecord reports that z reads a replaced record of sw, which no report will extend.
func (r reader) hasEndedRecord(z *evidence.Zone, sw int) bool {
	return slices.ContainsFunc(z.Terminals, func(t evidence.Terminal) bool {
		return t.Switch == sw && t.Report != nil &&
			(t.Continuation != nil || t.Report.Cabinet != r.Draft.Switch(grid.SwitchIndex(sw)).Cabinet)
	})
}

// awaitsNewRecord reports that x would clear an unproved segment by the end of a silence, although the controller that
// has returned has a new cabinet, of which the log holds nothing yet.
func (j *Judge) awaitsNewRecord(x *examination) bool {
	return j.Draft.Segment(x.segment).Restriction.GetCounted() == unproved && x.next.Restriction.GetCounted() == cleared &&
		slices.ContainsFunc(j.watches.Get(x.segment).inputs, func(sw grid.SwitchIndex) bool {
			link := j.Links.Link(sw)
			return link.IsHeard() && !j.Contacts.IsSilent(sw) && link.Status.Cabinet != j.Draft.Switch(sw).Cabinet
		})
}
