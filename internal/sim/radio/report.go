package radio

import (
	"errors"

	"fenmark.example/fenmark/internal/fieldlink"
)

func (r *Radio) countReport(sender *controller, data []byte) {
	payload := fieldlink.PeekPayload(data)
	if flags, _, _ := fieldlink.PeekReport(payload); !flags.Has(fieldlink.GroupState | fieldlink.FlagSag) {
		return
	}
	var report fieldlink.Report
	if errors.Is(report.Decode(payload, &fieldlink.Status{}), fieldlink.ErrMalformed) {
		return
	}
	if report.Sequence > sender.reportedSequence || report.Flags.Has(fieldlink.FlagSag) {
		sender.reportedSequence = max(sender.reportedSequence, report.Sequence)
		r.reportCount++
	}
}

// ReportCount returns the number of distinct event reports that controllers
// have sent: the reports that hold a new event or flag a sag.
func (r *Radio) ReportCount() int { return r.reportCount }

// ResetReportCount discards the reports and the collectors' bytes so far, such as the boots before time 0.
func (r *Radio) ResetReportCount() { r.reportCount, r.counters.CollectorBytes = 0, [2]int{} }
