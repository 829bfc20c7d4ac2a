package fieldlink

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"fenmark.example/fenmark/internal/switchio"
)

// Result is the outcome of the command whose epoch a status carries.
type Result uint8

// The results.
const (
	ResultUnknown Result = iota // no command, or one whose outcome a reboot erased
	ResultRunning
	ResultDone
	ResultExpired
	ResultLocal
	ResultNoMotion
	ResultLive // a close found both sides live, or a dead close or an isolating open found a live side
	ResultLineTestFailed
	ResultDiskFailed // the controller could not persist the epoch of a close
	ResultDead       // a close had no supply, or lost it, and stayed open
	ResultCancelled  // the leader cancelled the command before its mechanism started
	ResultCount
)

var resultNames = [ResultCount]string{
	"unknown", "running", "done", "expired", "refused_local", "no_motion", "refused_live", "line_test_failed", "disk_failed", "refused_dead", "cancelled",
}

// String returns the result's counter label, such as "line_test_failed".
func (r Result) String() string { return resultNames[r] }

// Status is a controller's whole state at one moment. Its times are whole milliseconds.
type Status struct {
	// Cabinet identifies the switch's electronics. BootNumber, Time, ContactTime,
	// Sequence and LossCounts are comparable only within one.
	Cabinet uint32
	// Boot is random and nonzero. BootNumber is the switch's reading number at that boot,
	// so the statuses of a cabinet are ordered by (BootNumber, Time).
	Boot       uint32
	BootNumber uint64
	// Time is the cabinet clock at the sampling, and Sequence the last event then.
	Time     time.Duration
	Sequence uint64

	LossCounts [2]uint32
	Closed     bool
	Cause      switchio.Cause
	Live       [2]bool
	// Moving holds from the acceptance of a command, also while it waits for supply, until its outcome is sensed.
	Moving      bool
	Local       bool
	HasLineTest bool
	Equipment   Equipment

	// Result belongs to Epoch, the highest that the controller has accepted.
	Result       Result
	Epoch        uint64
	GrantVersion uint64
	// IsOpenUnconditional means that the last command which found the switch closed was an open without OnlyIfDead,
	// as an operator's is. It changes only with Epoch, and is not in the digest, like KnowsHistories.
	IsOpenUnconditional bool
	// GrantConflict is zero unless the controller cannot follow that grant.
	GrantConflict GrantConflict
	CurrentA      uint32
	// MayIsolate means that the grant lets the controller open the switch. It is false under a grant that does not ask for it.
	MayIsolate bool
	// AttachTime is the cabinet time, rounded up, from which this boot has been the switch's only controller.
	// It is 0 if both sides were live then, so that no close was due, and under a grant that does not ask for it.
	AttachTime time.Duration

	// Stamp is the newest reading that the controller has received of the replica clock
	// with the id Clock, which is 0 before the first. It had arrived by cabinet time ContactTime.
	Clock              uint32
	Stamp, ContactTime time.Duration
	// WitnessTerm and WitnessIndex are the newest committed log position that a leader has announced.
	WitnessTerm, WitnessIndex uint64
	// WitnessHistory is the id of the history of that position, or 0 if no leader has announced one.
	WitnessHistory uint64
	// KnowsHistories is false for a controller of an earlier release, and until WitnessTerm has skipped. It changes
	// only with that term or the boot. It is not in the digest, so replicas of an earlier release accept it.
	KnowsHistories bool
}

// GrantConflict holds what keeps a controller from following its grant.
type GrantConflict struct {
	// InhibitVersion is the switch's inhibit register, if that exceeds the grant's version.
	InhibitVersion uint64
	// SenseUS is the controller's sensing delay in microseconds, if that exceeds the grant's.
	SenseUS uint32
}

// GetHighestGrantVersion returns the higher of the grant's version and the switch's inhibit register.
func (s *Status) GetHighestGrantVersion() uint64 {
	return max(s.GrantVersion, s.GrantConflict.InhibitVersion)
}

// IsAfter reports whether s was sampled after other, a status of the same cabinet.
func (s *Status) IsAfter(other *Status) bool {
	return s.BootNumber > other.BootNumber || s.BootNumber == other.BootNumber && s.Boot == other.Boot && s.Time > other.Time
}

// FindChanges returns the field groups in which s differs from other.
func (s *Status) FindChanges(other *Status) Flags {
	return GroupWitness.If(s.WitnessIndex != other.WitnessIndex) |
		GroupState.If(s.Sequence != other.Sequence || s.packState() != other.packState() ||
			s.Equipment != other.Equipment) |
		GroupCommand.If(s.Epoch != other.Epoch || s.Result != other.Result) |
		GroupCurrent.If(s.CurrentA != other.CurrentA) |
		GroupIdentity.If(s.Cabinet != other.Cabinet || s.Boot != other.Boot || s.HasLineTest != other.HasLineTest) |
		GroupLeader.If(s.Clock != other.Clock || s.WitnessTerm != other.WitnessTerm ||
			s.WitnessHistory != other.WitnessHistory) |
		GroupGrant.If(s.GrantVersion != other.GrantVersion || s.GrantConflict != other.GrantConflict || s.MayIsolate != other.MayIsolate || s.AttachTime != other.AttachTime)
}

const (
	causeBits = 3
	causeMask = 1<<causeBits - 1
)

func (s *Status) packState() uint64 {
	return packBits(s.Closed, s.Live[0], s.Live[1], s.Moving, s.Local)<<causeBits | uint64(s.Cause)
}

// computeDigest hashes every field.
func (s *Status) computeDigest() uint32 {
	join := func(high, low uint32) uint64 { return uint64(high)<<32 | uint64(low) }
	words := [...]uint64{
		join(s.Cabinet, s.Boot), s.BootNumber, ToMilliseconds(s.Time), s.Sequence, join(s.LossCounts[0], s.LossCounts[1]),
		ToMilliseconds(s.AttachTime)<<18 | packBits(s.MayIsolate)<<17 | packBits(s.HasLineTest)<<16 | uint64(s.Result)<<8 | s.packState(), s.Epoch, s.GrantVersion, join(s.CurrentA, s.Clock),
		ToMilliseconds(s.Stamp), ToMilliseconds(s.ContactTime), s.WitnessTerm, s.WitnessIndex,
		s.GrantConflict.InhibitVersion, uint64(s.GrantConflict.SenseUS),
	}
	var data [8 * len(words)]byte
	for i, word := range words {
		binary.LittleEndian.PutUint64(data[8*i:], word)
	}
	digest := uint32(s.WitnessHistory ^ s.WitnessHistory>>32) // That id is random.
	if s.Equipment != (Equipment{}) {
		digest ^= uint32(xxhash.Sum64(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), s.Equipment.packFields())))
	}
	if s.GrantConflict == (GrantConflict{}) { // The digest then equals that of a build without this field.
		return digest ^ uint32(xxhash.Sum64(data[:len(data)-16]))
	}
	return digest ^ uint32(xxhash.Sum64(data[:]))
}
