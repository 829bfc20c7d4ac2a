package radio

import (
	"errors"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// maxUnrecordedDelay is the longest delay of an event report that the radio does not record.
const maxUnrecordedDelay = 500 * time.Millisecond

// SlowReport is the first copy of an event report that an uplink did not lose, and delayed by over maxUnrecordedDelay.
type SlowReport struct {
	Switch grid.SwitchIndex
	// SentAt and RecordedAt count from time 0.
	SentAt, RecordedAt time.Duration
	// Delay is the link's own draw, or the rest of an earlier one that it keeps in order. It has no time in a queue.
	Delay time.Duration
}

// MakeRecord returns the report's trace record.
func (s SlowReport) MakeRecord(model *grid.Model) trace.Record {
	return trace.Record{
		T: s.RecordedAt, Type: trace.TypeReportDelayed, Switch: model.Switches[s.Switch].ID, SentT: s.SentAt,
		Delay: s.Delay,
	}
}

// noteDelivery follows an uplink's draw of delay for p, which it will deliver.
func (r *Radio) noteDelivery(p *packet, delay time.Duration) {
	if p.sequence == 0 {
		return
	}
	sender := r.getController(p.from.Index())
	if p.sequence != sender.deliveredSequence && delay > maxUnrecordedDelay {
		r.slowReports = append(r.slowReports,
			SlowReport{Switch: grid.SwitchIndex(p.from.Index()), SentAt: p.sentAt, Delay: delay})
	}
	sender.deliveredSequence = p.sequence
}

// ListSlowReports returns those that were sent from timeZero on, and that the Flush at time now gave to their links.
func (r *Radio) ListSlowReports(now, timeZero time.Duration) (reports []SlowReport) {
	for _, slow := range r.slowReports {
		if slow.SentAt, slow.RecordedAt = slow.SentAt-timeZero, now-timeZero; slow.SentAt >= 0 {
			reports = append(reports, slow)
		}
	}
	return reports
}

// countReport returns the sequence number of the latest event in data, or 0 if that is no event report.
func (r *Radio) countReport(sender *controller, data []byte) (sequence uint64) {
	payload := fieldlink.PeekPayload(data)
	if flags, _, _ := fieldlink.PeekReport(payload); !flags.Has(fieldlink.GroupState | fieldlink.FlagSag) {
		return 0
	}
	var report fieldlink.Report
	if errors.Is(report.Decode(payload, &fieldlink.Status{}), fieldlink.ErrMalformed) {
		return 0
	}
	if report.Sequence > sender.reportedSequence || report.Flags.Has(fieldlink.FlagSag) {
		sender.reportedSequence = max(sender.reportedSequence, report.Sequence)
		r.reportCount++
	}
	return report.Sequence
}

// ReportCount returns the number of distinct event reports that controllers
// have sent: the reports that hold a new event or flag a sag.
func (r *Radio) ReportCount() int { return r.reportCount }

// ResetReportCount discards the reports and the collectors' bytes so far, such as the boots before time 0.
func (r *Radio) ResetReportCount() { r.reportCount, r.counters.CollectorBytes = 0, [2]int{} }
