package fieldlink

import (
	"encoding/binary"
	"iter"
)

// ReportBatch is a sequence of authenticated reports, as they pass between the threads of a replica and between
// replicas. Each is its key generation, its sender's index and its length as unsigned varints, and then its payload.
type ReportBatch []byte

// BatchedReport is one element of a ReportBatch.
type BatchedReport struct {
	// Generation is that of the key which authenticated Payload, an encoded Report. It is 0 if that is unknown.
	Generation, SenderIndex uint32
	Payload                 []byte
}

// AddReport appends a copy of report.
func (b *ReportBatch) AddReport(report BatchedReport) {
	*b = append(appendUvarints(*b, uint64(report.Generation), uint64(report.SenderIndex), uint64(len(report.Payload))), report.Payload...)
}

// SplitReports yields the reports, whose payloads alias b. It yields a malformed end as an empty payload.
func (b ReportBatch) SplitReports() iter.Seq[BatchedReport] {
	return func(yield func(BatchedReport) bool) {
		for d := (decoder{data: b}); len(d.data) > 0; {
			report := BatchedReport{Generation: uint32(d.readUvarint()), SenderIndex: uint32(d.readUvarint())}
			if length := d.readUvarint(); d.isInvalid || length > uint64(len(d.data)) {
				d.data = nil
			} else {
				report.Payload, d.data = d.data[:length], d.data[length:]
			}
			if !yield(report) {
				return
			}
		}
	}
}

// OpenReport is Open with its result in the form of a batch.
func (e *ReplicaEndpoint) OpenReport(data []byte) (BatchedReport, error) {
	from, payload, err := e.Open(data)
	if err != nil {
		return BatchedReport{}, err
	}
	generation, _ := binary.Uvarint(data[1:])
	return BatchedReport{uint32(generation), uint32(from.Index()), payload}, nil
}

// ObserveReport has Seal use the key generation of report, which must hold the controller's newest status.
// That generation may be lower than before, since a controller can return to an earlier key file.
func (e *ReplicaEndpoint) ObserveReport(report BatchedReport) {
	from := ControllerAddress(int(report.SenderIndex))
	if len(e.keys.Secrets) > 1 && report.Generation != e.getLinkKey(from).generation && e.keys.isValid(from, report.Generation) {
		e.setLinkKey(from, e.deriveLinkKey(from, report.Generation))
	}
}

// ReserveLinks makes concurrent calls safe that concern different controllers, all with indexes below count.
func (e *ReplicaEndpoint) ReserveLinks(count int) {
	if last := ControllerAddress(count - 1); int(last) >= len(e.links) {
		e.setLinkKey(last, linkKey{})
	}
}
