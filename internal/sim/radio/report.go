package radio

import (
	"google.golang.org/protobuf/encoding/protowire"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
)

// flagsFieldNumber is the number of fieldpb.Status.Flags.
const flagsFieldNumber = 4

func (r *Radio) countReport(sender *controller, data []byte) {
	payload := fieldlink.PeekPayload(data)
	if peekFlags(payload)&uint64(fieldpb.Flag_FLAG_EVENT|fieldpb.Flag_FLAG_SAG) == 0 {
		return
	}
	var status fieldpb.Status
	if status.UnmarshalVT(payload) == nil && status.Reading > sender.reportedReading {
		sender.reportedReading = status.Reading
		r.reportCount++
	}
}

// peekFlags returns the flags of an encoded status, or 0. It does not decode the later fields.
func peekFlags(payload []byte) uint64 {
	for {
		number, kind, size := protowire.ConsumeTag(payload)
		if size < 0 {
			return 0
		}
		payload = payload[size:]
		if number == flagsFieldNumber {
			flags, _ := protowire.ConsumeVarint(payload)
			return flags
		}
		if size = protowire.ConsumeFieldValue(number, kind, payload); size < 0 {
			return 0
		}
		payload = payload[size:]
	}
}

// ReportCount returns the number of distinct event reports that controllers
// have sent: the distinct readings in statuses that flag an event or a sag.
func (r *Radio) ReportCount() int { return r.reportCount }

// ResetReportCount discards the reports and the collectors' bytes so far, such as the boots before time 0.
func (r *Radio) ResetReportCount() { r.reportCount, r.counters.CollectorBytes = 0, [2]int{} }
