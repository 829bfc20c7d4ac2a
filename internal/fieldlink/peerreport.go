package fieldlink

import "time"

// PeerReport is a controller's evidence about one segment, sent to that segment's other boundary controllers.
type PeerReport struct {
	// Boot is the sender's, and Reading is its switch's reading number.
	Boot    uint32
	Reading uint64
	Segment uint32
	// With Dead, the segment has had no voltage for DeadFor.
	Dead    bool
	DeadFor time.Duration
	// PassageIn tells that fault current entered the segment through the sender's switch at that loss of voltage.
	PassageIn bool
	// PassageBalance counts the recent passages into the segment, less all others.
	PassageBalance int8
	// UndirectedCount is how many of those others had no direction, if one came with that loss of voltage.
	UndirectedCount uint8
	// IsPartial tells that the sender's switch has no indicator, and lacks some evidence from its other side.
	IsPartial bool
	// IsLockedOut tells that no reclose will supply the segment through that switch.
	IsLockedOut bool
	// ReplyRequested means that the sender lacks the receiver's evidence or, while live, its echo.
	ReplyRequested bool
	// EchoBoot and EchoReading are the newest that the sender holds from the receiver.
	// They prove that the report was sampled after the receiver sent that reading.
	EchoBoot    uint32
	EchoReading uint64
}

// Append appends the encoded report to data.
func (r *PeerReport) Append(data []byte) []byte {
	return appendUvarints(appendUint32s(data, r.Boot, r.EchoBoot), r.Reading, r.EchoReading, uint64(r.Segment), ToMilliseconds(r.DeadFor),
		packBits(r.Dead, r.PassageIn, r.ReplyRequested, r.IsLockedOut, r.IsPartial),
		uint64(r.UndirectedCount)<<8|uint64(uint8(r.PassageBalance)))
}

// Decode replaces r with the report in payload.
func (r *PeerReport) Decode(payload []byte) error {
	d := decoder{data: payload}
	r.Boot, r.EchoBoot, r.Reading, r.EchoReading = d.readFixed(4), d.readFixed(4), d.readUvarint(), d.readUvarint()
	r.Segment, r.DeadFor = uint32(d.readUvarint()), d.readDuration()
	unpackBits(d.readUvarint(), &r.Dead, &r.PassageIn, &r.ReplyRequested, &r.IsLockedOut, &r.IsPartial)
	counts := d.readUvarint()
	r.PassageBalance, r.UndirectedCount = int8(counts), uint8(counts>>8)
	return d.finish()
}
