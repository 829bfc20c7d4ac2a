package fieldlink

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

// Flags tells why a Report was sent, and which field groups it carries.
type Flags uint32

// The flags. The first seven fit in one byte on the wire.
const (
	FlagReply             Flags = 1 << iota // the report answers a poll or a command
	FlagNeedsAnswer                         // the controller expects an acknowledgement
	FlagUrgent                              // a restoration may be waiting for the report
	GroupWitness                            // WitnessIndex
	GroupState                              // Sequence, the switch's state, and the events
	GroupCommand                            // Epoch and Result
	GroupCurrent                            // CurrentA
	GroupIdentity                           // Cabinet, Boot, BootNumber, HasLineTest, and all bits of Time and LossCounts
	GroupLeader                             // Clock, WitnessTerm, and all bits of Stamp
	GroupGrant                              // GrantVersion, GrantConflict, MayIsolate and AttachTime
	FlagWitnessSaved                        // the witness is on disk
	FlagSag                                 // the voltage has sagged since the previous report
	FlagProbeGap                            // the report carries ProbeGap
	FlagDetour                              // this copy goes through a peer
	flagGrantConflict                       // on the wire only: GroupGrant carries a nonzero GrantConflict
	flagMayIsolate                          // on the wire only: GroupGrant carries a true MayIsolate
	flagAttachTime                          // on the wire only: GroupGrant carries a nonzero AttachTime
	flagEquipment                           // on the wire only: GroupState carries a nonzero Equipment
	flagRoute                               // on the wire only: the report carries a Route
	flagKnowsHistories                      // on the wire only: GroupLeader carries a true KnowsHistories
	flagHistory                             // on the wire only: GroupLeader carries a nonzero WitnessHistory
	flagUnconditionalOpen                   // on the wire only: GroupCommand carries a true IsOpenUnconditional
	FlagEarlierSag                          // one of the last few reports had FlagSag, and may have been lost

	AllGroups = GroupWitness | GroupState | GroupCommand | GroupCurrent | GroupIdentity | GroupLeader | GroupGrant
)

// Has reports whether f holds any of flags.
func (f Flags) Has(flags Flags) bool { return f&flags != 0 }

// If returns f if condition holds, and otherwise no flag.
func (f Flags) If(condition bool) Flags {
	if condition {
		return f
	}
	return 0
}

// IsHeartbeat reports whether a report with these flags can wait behind events and replies.
func (f Flags) IsHeartbeat() bool { return !f.Has(FlagReply | GroupState | GroupCommand) }

// ErrNoBase means that a report omits fields which the receiver's stored status cannot supply.
var ErrNoBase = errors.New("report does not match the stored status")

// Report is a controller's message to a replica. On the wire it omits the field groups that
// are unchanged since an acknowledged status, and the high bits of times and counts. The receiver
// takes those from its stored status, and a digest of the whole Status proves the result right.
type Report struct {
	Status
	Flags Flags
	// Events is gap-free, ends with event Sequence, and needs GroupState.
	Events []switchio.Event
	// ProbeGap is the time between the arrivals of the latest packet pair, in whole microseconds.
	ProbeGap time.Duration
	// Route is that of the controller's schedule.
	Route Route
}

const (
	resultBits    = 4
	lossCountBits = 4
	lossCountMask = 1<<lossCountBits - 1
)

// Append appends the encoded report to data.
func (r *Report) Append(data []byte) []byte {
	timeMS := ToMilliseconds(r.Time)
	hasConflict := r.Flags.Has(GroupGrant) && r.GrantConflict != GrantConflict{}
	hasAttachTime := r.Flags.Has(GroupGrant) && r.AttachTime != 0
	flags := r.Flags | flagGrantConflict.If(hasConflict) | flagAttachTime.If(hasAttachTime) | flagMayIsolate.If(r.Flags.Has(GroupGrant) && r.MayIsolate)
	flags |= flagEquipment.If(r.Flags.Has(GroupState) && r.Equipment != Equipment{}) | flagRoute.If(r.Route.IsSet())
	flags |= flagKnowsHistories.If(r.Flags.Has(GroupLeader) && r.KnowsHistories) |
		flagHistory.If(r.Flags.Has(GroupLeader) && r.WitnessHistory != 0)
	flags |= flagUnconditionalOpen.If(r.Flags.Has(GroupCommand) && r.IsOpenUnconditional)
	data = appendUint32s(appendUvarints(data, uint64(flags)), uint32(timeMS), r.computeDigest())
	if r.Flags.Has(GroupIdentity) {
		data = appendUint32s(data, r.Cabinet, r.Boot, r.LossCounts[0], r.LossCounts[1])
		data = appendUvarints(data, r.BootNumber, timeMS>>32<<1|packBits(r.HasLineTest))
	}
	data = appendUvarints(data, timeMS+1-ToMilliseconds(r.ContactTime)) // ContactTime is rounded up, and Time down.
	if r.Flags.Has(GroupLeader) {
		data = appendUvarints(appendUint32s(data, r.Clock), ToMilliseconds(r.Stamp), r.WitnessTerm)
	} else {
		data = binary.LittleEndian.AppendUint16(data, uint16(ToMilliseconds(r.Stamp)))
	}
	if flags.Has(flagHistory) {
		data = binary.LittleEndian.AppendUint64(data, r.WitnessHistory)
	}
	if r.Flags.Has(FlagProbeGap) {
		data = appendUvarints(data, uint64(r.ProbeGap.Microseconds()))
	}
	if r.Route.IsSet() {
		data = appendUvarints(data, r.Route.packFields())
	}
	if r.Flags.Has(GroupWitness) {
		data = appendUvarints(data, r.WitnessIndex)
	}
	if r.Flags.Has(GroupGrant) {
		data = appendUvarints(data, r.GrantVersion)
	}
	if hasConflict {
		data = appendUvarints(data, r.GrantConflict.InhibitVersion, uint64(r.GrantConflict.SenseUS))
	}
	if hasAttachTime {
		data = appendUvarints(data, ToMilliseconds(r.AttachTime))
	}
	if r.Flags.Has(GroupCurrent) {
		data = appendUvarints(data, uint64(r.CurrentA))
	}
	if r.Flags.Has(GroupCommand) {
		data = appendUvarints(data, r.Epoch<<resultBits|uint64(r.Result))
	}
	if flags.Has(flagEquipment) {
		data = appendUvarints(data, r.Equipment.packFields())
	}
	if r.Flags.Has(GroupState) {
		data = append(data, byte(r.packState()), byte(r.LossCounts[1]<<lossCountBits|r.LossCounts[0]&lossCountMask))
		data = r.appendEvents(appendUvarints(data, r.Sequence))
	}
	return data
}

// PeekReport returns the flags of an encoded report, and the low bits of its time in milliseconds.
func PeekReport(payload []byte) (flags Flags, timeMS uint32, ok bool) {
	d := decoder{data: payload}
	flags, timeMS = Flags(d.readUvarint()), d.readFixed(4)
	return flags, timeMS, !d.isInvalid
}

// Decode replaces r with the report in payload, completed from base. It reuses the array
// of r.Events. After ErrNoBase, only the fields that the payload holds in full are valid.
func (r *Report) Decode(payload []byte, base *Status) error {
	d := decoder{data: payload}
	r.Status, r.Flags, r.Events = *base, Flags(d.readUvarint()), r.Events[:0]
	timeMS, digest := d.readFixed(4), d.readFixed(4)
	r.Time = ExpandTime(timeMS, base.Time)
	if r.Flags.Has(GroupIdentity) {
		r.Cabinet, r.Boot, r.LossCounts = d.readFixed(4), d.readFixed(4), [2]uint32{d.readFixed(4), d.readFixed(4)}
		r.BootNumber = d.readUvarint()
		r.Time = FromMilliseconds(unpackBits(d.readUvarint(), &r.HasLineTest)<<32 | uint64(timeMS))
	}
	r.ContactTime = r.Time + time.Millisecond - d.readDuration()
	if r.Flags.Has(GroupLeader) {
		r.Clock, r.Stamp, r.WitnessTerm = d.readFixed(4), d.readDuration(), d.readUvarint()
		r.KnowsHistories, r.Flags = r.Flags.Has(flagKnowsHistories), r.Flags&^flagKnowsHistories
		if r.WitnessHistory = 0; r.Flags.Has(flagHistory) {
			r.Flags, r.WitnessHistory = r.Flags&^flagHistory, d.readUint64()
		}
	} else {
		expected := base.Stamp + r.ContactTime - base.ContactTime
		r.Stamp = expected + time.Duration(int16(int64(d.readFixed(2))-expected.Milliseconds()))*time.Millisecond
	}
	if r.ProbeGap = 0; r.Flags.Has(FlagProbeGap) {
		r.ProbeGap = time.Duration(uint32(d.readUvarint())) * time.Microsecond
	}
	if r.Route = (Route{}); r.Flags.Has(flagRoute) {
		r.Flags, r.Route = r.Flags&^flagRoute, unpackRoute(d.readUvarint())
	}
	if r.Flags.Has(GroupWitness) {
		r.WitnessIndex = d.readUvarint()
	}
	if r.Flags.Has(GroupGrant) {
		r.GrantVersion, r.GrantConflict, r.AttachTime = d.readUvarint(), GrantConflict{}, 0
		r.MayIsolate, r.Flags = r.Flags.Has(flagMayIsolate), r.Flags&^flagMayIsolate
	}
	if r.Flags.Has(flagGrantConflict) {
		r.Flags, r.GrantConflict = r.Flags&^flagGrantConflict, GrantConflict{d.readUvarint(), uint32(d.readUvarint())}
	}
	if r.Flags.Has(flagAttachTime) {
		r.Flags, r.AttachTime = r.Flags&^flagAttachTime, d.readDuration()
	}
	if r.Flags.Has(GroupCurrent) {
		r.CurrentA = uint32(d.readUvarint())
	}
	if r.Flags.Has(GroupCommand) {
		r.IsOpenUnconditional, r.Flags = r.Flags.Has(flagUnconditionalOpen), r.Flags&^flagUnconditionalOpen
		packed := d.readUvarint()
		r.Epoch, r.Result = packed>>resultBits, Result(d.checkLimit(packed%(1<<resultBits), uint64(ResultCount-1)))
	}
	if r.Flags.Has(flagEquipment) {
		r.Flags, r.Equipment = r.Flags&^flagEquipment, d.readEquipment()
	} else if r.Flags.Has(GroupState) {
		r.Equipment = Equipment{}
	}
	if r.Flags.Has(GroupState) {
		r.decodeState(&d)
		r.decodeEvents(&d)
	}
	switch err := d.finish(); {
	case err != nil:
		return err
	case digest != r.computeDigest():
		return ErrNoBase
	case r.Cabinet == 0 || r.Boot == 0:
		return ErrMalformed
	}
	return nil
}

// ExpandTime returns the time nearest to reference whose milliseconds have the low bits timeMS.
func ExpandTime(timeMS uint32, reference time.Duration) time.Duration {
	referenceMS := reference.Milliseconds()
	return time.Duration(referenceMS+int64(int32(timeMS-uint32(referenceMS)))) * time.Millisecond
}

func (r *Report) decodeState(d *decoder) {
	packed, lossCounts := uint64(d.readFixed(1)), d.readFixed(1)
	r.Cause = d.unpackCause(packed)
	unpackBits(packed>>causeBits, &r.Closed, &r.Live[0], &r.Live[1], &r.Moving, &r.Local)
	for side := range r.LossCounts {
		r.LossCounts[side] += (lossCounts>>(lossCountBits*side) - r.LossCounts[side]) & lossCountMask
	}
	r.Sequence = d.readUvarint()
}

func (d *decoder) unpackCause(packed uint64) switchio.Cause {
	return switchio.Cause(d.checkLimit(packed&causeMask, uint64(switchio.CauseReclose)))
}

const passageBits = 2

// appendEvents encodes the events newest first, each relative to the state that follows it. Most take two bytes.
func (r *Report) appendEvents(data []byte) []byte {
	data = append(data, byte(len(r.Events)))
	laterTime, laterCause := r.Time, r.Cause
	for _, event := range slices.Backward(r.Events) {
		hasDetail := event.Cause != laterCause || event.TestFailed || event.Epoch != 0
		packed := packBits(event.Closed, event.Live[0], event.Live[1], event.HasSag, hasDetail)<<passageBits | uint64(event.Passage)
		data = binary.AppendVarint(append(data, byte(packed)), laterTime.Milliseconds()-event.Time.Milliseconds())
		if hasDetail {
			data = append(data, byte(packBits(event.TestFailed, event.Epoch != 0)<<causeBits|uint64(event.Cause)))
		}
		if event.Epoch != 0 {
			data = binary.AppendVarint(data, int64(r.Epoch-event.Epoch))
		}
		laterTime, laterCause = event.Time, event.Cause
	}
	return data
}

func (r *Report) decodeEvents(d *decoder) {
	count := int(d.checkLimit(uint64(d.readFixed(1)), min(r.Sequence, switchio.RetainedEventCount)))
	r.Events = slices.Grow(r.Events, count)[:count]
	later := switchio.Event{Sequence: r.Sequence + 1, Time: r.Time, Cause: r.Cause, Live: r.Live, LossCounts: r.LossCounts}
	for i := count - 1; i >= 0; i-- {
		var hasDetail, hasEpoch bool
		packed := uint64(d.readFixed(1))
		event := switchio.Event{
			Sequence: later.Sequence - 1, Time: later.Time - time.Duration(d.readVarint())*time.Millisecond, Cause: later.Cause, LossCounts: later.LossCounts,
			Passage: switchio.Direction(packed % (1 << passageBits)),
		}
		unpackBits(packed>>passageBits, &event.Closed, &event.Live[0], &event.Live[1], &event.HasSag, &hasDetail)
		if hasDetail {
			detail := uint64(d.readFixed(1))
			event.Cause = d.unpackCause(detail)
			unpackBits(detail>>causeBits, &event.TestFailed, &hasEpoch)
		}
		if hasEpoch {
			event.Epoch = r.Epoch - uint64(d.readVarint())
		}
		for side, isLive := range event.Live {
			if isLive && !later.Live[side] {
				event.LossCounts[side]--
			}
		}
		r.Events[i], later = event, event
	}
}

func (d *decoder) readUint64() uint64 { return uint64(d.readFixed(4)) | uint64(d.readFixed(4))<<32 }
