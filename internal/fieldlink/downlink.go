package fieldlink

import (
	"encoding/binary"
	"fmt"
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
)

// Command moves a switch.
type Command struct {
	// Epoch is the index of the log entry that released the command.
	Epoch uint64
	Plan  uint64
	// The mechanism must start in the boot Boot, within GetStartTimeout(LifetimeExtension) of the cabinet time Time.
	Time, LifetimeExtension time.Duration
	Boot                    uint32
	// The following fields are those of switchio.Request.
	Close, OnlyIfDead, DeadClose, AwaitSupply, Probe bool
	SupplySide                                       uint8
	// Cancel consumes the epoch with ResultCancelled, unless the mechanism has started.
	Cancel bool
	// WritesBlock makes the command set the block of reclosing to Blocks, instead of moving the switch.
	WritesBlock, Blocks bool
}

// commandFlagCount is the number of flag bits of a command on the wire. LifetimeExtension follows them.
const commandFlagCount = 9

// detourCountBits is the width of Schedule.DetourCount on the wire. Downlink.SkippedTermCount follows it in the same
// varint, where a controller that does not know that field ignores it.
const detourCountBits = 8

// historyMarker precedes Downlink.WitnessHistory. No encoded grant starts with it.
const historyMarker = 0

// CountSkippedTerms returns Downlink.SkippedTermCount for the leader of term, which has read a witness of readTerm.
func CountSkippedTerms(readTerm, term uint64) uint64 { return term - min(readTerm+1, term) }

// Acknowledgement tells a controller what its reports may omit. A wrong one costs
// only time, since a digest guards each report and the switch retains its events.
type Acknowledgement struct {
	// TimeMS holds the low bits of Status.Time of the leader's stored status, in milliseconds.
	TimeMS uint32
	// Sequence is the last committed event.
	Sequence uint64
}

// Schedule is the leader's view of a controller's link, from which the controller times its reports.
type Schedule struct {
	// Heartbeat is the period of the heartbeats, a multiple of HeartbeatUnit.
	Heartbeat time.Duration
	// RoundTrip is the typical time from a report to its acknowledgement.
	RoundTrip time.Duration
	// BurstTime is how long the reports of one large outage occupy the collector.
	BurstTime time.Duration
	// DetourCount is the number of peers through which an urgent report is copied.
	DetourCount uint8
	// ReachableReplicas has bit i set if the leader is in contact with replica i.
	ReachableReplicas uint32
	// Route is set while the controller's backhaul is lost. On the wire it follows ReachableReplicas
	// in the same varint, where a controller that does not know it ignores it.
	Route Route
}

// The resolutions of the fields of a Schedule.
const (
	HeartbeatUnit = 100 * time.Millisecond
	delayUnit     = 10 * time.Millisecond
)

const (
	// ProbeBytes is the size of a probe on the air.
	ProbeBytes        = 180
	probePaddingBytes = 128
)

// Downlink is a replica's message to a controller.
type Downlink struct {
	// Clock identifies the sender's boot, and Stamp is its monotonic time.
	Clock uint32
	Stamp time.Duration
	// WitnessTerm and WitnessIndex are the leader's last committed entry. With WitnessTerm 0 the
	// message is a poll that any replica may send: it gets a full reply, and changes nothing.
	WitnessTerm, WitnessIndex uint64
	// WitnessHistory, unless it is 0, is the id of the history of that entry. The leader omits it once the controller
	// reports it, and for one without Status.KnowsHistories, which would refuse the message.
	WitnessHistory uint64
	// SkippedTermCount is the number of terms between the witness that the leader has read and WitnessTerm.
	SkippedTermCount uint64
	// Backlog is the leader's estimate of how long a report now waits in the collector's queue.
	Backlog time.Duration
	// Poll asks for a report at once. With SaveWitness, the controller first saves its witness.
	Poll, SaveWitness bool
	// UsesDetours has the reply copied through peers, as the message was.
	UsesDetours bool
	// IsProbe pads a message with no other content to about ProbeBytes on the air. The controller
	// reports how long after the previous message with the same Stamp it arrived.
	IsProbe bool
	// Without HasAcknowledgement, the controller's next reports are full.
	HasAcknowledgement bool
	Acknowledgement    Acknowledgement
	// Schedule is absent if its Heartbeat is 0, and Command if its Epoch is 0.
	Schedule Schedule
	Command  Command
	Grant    *fieldpb.Grant
}

// Append appends the encoded message to data.
func (m *Downlink) Append(data []byte) []byte {
	s, c := &m.Schedule, &m.Command
	hasSchedule := s.Heartbeat != 0 || m.SkippedTermCount != 0
	data = append(data, byte(packBits(m.Poll, m.SaveWitness, m.HasAcknowledgement, hasSchedule, c.Epoch != 0,
		m.Grant != nil, m.UsesDetours, m.IsProbe)))
	data = appendUvarints(appendUint32s(data, m.Clock), ToMilliseconds(m.Stamp), m.WitnessTerm, m.WitnessIndex, uint64(m.Backlog/delayUnit))
	if m.HasAcknowledgement {
		data = appendUvarints(appendUint32s(data, m.Acknowledgement.TimeMS), m.Acknowledgement.Sequence)
	}
	if hasSchedule {
		data = appendUvarints(data, uint64(s.Heartbeat/HeartbeatUnit), uint64(s.RoundTrip/delayUnit),
			uint64(s.BurstTime/delayUnit), m.SkippedTermCount<<detourCountBits|uint64(s.DetourCount),
			s.Route.packFields()<<MaxReplicas|uint64(s.ReachableReplicas))
	}
	if c.Epoch != 0 {
		data = appendUvarints(appendUint32s(data, c.Boot), c.Epoch, c.Plan, ToMilliseconds(c.Time),
			packBits(c.Close, c.OnlyIfDead, c.DeadClose, c.AwaitSupply, c.Probe, c.Cancel, c.SupplySide != 0,
				c.WritesBlock, c.Blocks)|ToMilliseconds(c.LifetimeExtension)<<commandFlagCount)
	}
	if m.WitnessHistory != 0 {
		data = binary.LittleEndian.AppendUint64(append(data, historyMarker), m.WitnessHistory)
	}
	if m.Grant != nil {
		grant, err := m.Grant.MarshalVT()
		if err != nil {
			panic(fmt.Sprintf("fieldlink: marshal grant %d: %v", m.Grant.Version, err)) // scalar fields always encode
		}
		data = append(data, grant...)
	}
	if m.IsProbe {
		data = append(data, make([]byte, probePaddingBytes)...)
	}
	return data
}

// peekDownlink reads the first byte of an encoded Downlink.
func peekDownlink(payload []byte) (isPoll, hasCommand bool) {
	var other bool
	unpackBits(uint64(payload[0]), &isPoll, &other, &other, &other, &hasCommand)
	return isPoll, hasCommand
}

// Decode replaces m with the message in payload.
func (m *Downlink) Decode(payload []byte) error {
	const maxUnitCount = 1 << 20
	d := decoder{data: payload}
	readMultiple := func(unit time.Duration) time.Duration {
		return time.Duration(min(d.readUvarint(), maxUnitCount)) * unit
	}
	var hasSchedule, hasCommand, hasGrant bool
	*m = Downlink{}
	unpackBits(uint64(d.readFixed(1)), &m.Poll, &m.SaveWitness, &m.HasAcknowledgement, &hasSchedule, &hasCommand, &hasGrant, &m.UsesDetours, &m.IsProbe)
	m.Clock, m.Stamp, m.WitnessTerm, m.WitnessIndex = d.readFixed(4), d.readDuration(), d.readUvarint(), d.readUvarint()
	if m.Backlog = readMultiple(delayUnit); m.HasAcknowledgement {
		m.Acknowledgement = Acknowledgement{d.readFixed(4), d.readUvarint()}
	}
	if s := &m.Schedule; hasSchedule {
		s.Heartbeat, s.RoundTrip = readMultiple(HeartbeatUnit), readMultiple(delayUnit)
		s.BurstTime = readMultiple(delayUnit)
		counts := d.readUvarint()
		s.DetourCount, m.SkippedTermCount = uint8(counts), counts>>detourCountBits
		paths := d.readUvarint()
		s.ReachableReplicas, s.Route = uint32(paths), unpackRoute(paths>>MaxReplicas)
	}
	if c := &m.Command; hasCommand {
		c.Boot, c.Epoch, c.Plan, c.Time = d.readFixed(4), d.readUvarint(), d.readUvarint(), d.readDuration()
		var isSuppliedAtTo bool
		extensionMS := unpackBits(d.readUvarint(), &c.Close, &c.OnlyIfDead, &c.DeadClose, &c.AwaitSupply, &c.Probe,
			&c.Cancel, &isSuppliedAtTo, &c.WritesBlock, &c.Blocks)
		d.checkLimit(extensionMS, ToMilliseconds(MaxCommandLifetime-DefaultCommandLifetime))
		c.SupplySide, c.LifetimeExtension = uint8(packBits(isSuppliedAtTo)), FromMilliseconds(extensionMS)
		d.checkLimit(c.Epoch, 1<<(64-resultBits)-1)
	}
	if !m.IsProbe && len(d.data) > 0 && d.data[0] == historyMarker {
		d.readFixed(1)
		m.WitnessHistory = d.readUint64()
	}
	if hasGrant {
		m.Grant = &fieldpb.Grant{}
		if m.Grant.UnmarshalVT(d.data) != nil {
			return ErrMalformed
		}
		d.data = nil
	}
	if m.IsProbe {
		d.data = nil
	}
	return d.finish()
}
